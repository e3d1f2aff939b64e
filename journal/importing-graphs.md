# Importing graphs

## The problem

The importer at 2da377c passed our own tests and misread other people's files. GML's `2e+02` became 2. `length_m`,
`latency_ms` and even our own `delay_ab_ms` were skipped, and a delay was invented in their place. 378 of the 552 original
Topology Zoo files were refused. We had written that all of TopoHub's networks import, and had put the slow links of ten
SNDlib networks down to their size. Nobody had looked at the lengths: `newyork` had a median link of 10,595 km.

All of these have one cause. The importer never said what it had done, so neither we nor a user could see a misreading.
Since ae3d499 every attribute is read through one class that notes its use, and whatever was never read is printed as
ignored. No list of attributes to warn about has to be kept.

## Nodes without coordinates

We took the 69 Zoo networks that have ten nodes or more, all with coordinates, hid a random fifth of the positions, and
compared the 865 lengths that this removed with the true ones. The last two columns are the relative error of the shortest
distance between two nodes, over all pairs more than 10 km apart.

| Missing lengths come from | Link error, median | Link error, mean | Route error, mean | Route error, 90th percentile |
|---|---|---|---|---|
| 100 km each | 205 km | 830 km | 41% | 87% |
| The median of the known lengths | 168 km | 680 km | 28% | 65% |
| Each such node at the mean of its neighbours | 120 km | 446 km | 15% | 28% |
| The same, and the median where that gives no length (chosen) | 115 km | 436 km | 15% | 25% |

No method gets a single link right, so the command says how many lengths it made up. Placing the node has a virtue that
the table understates: a route through it is never shorter than the straight line, whereas a median can make a shortcut
across a continent. A leaf lands on its neighbour, which is why the median is still needed. The mean is taken over unit
vectors, since longitudes have no mean across the date line. The test flatters us in one way: real gaps are not random,
and are mostly forks in cables and other operators' networks.

Dropping such nodes was the other option. TopoHub's 203 networks all have full coordinates, so that form can be had by
name already. But a dropped `hyperedge` node cuts the network. Those nodes also tend to have many links, so they would have won
the default sites; they now get none.

## Drawings that pass for degrees

We expected to find our own code taking `pos` for degrees. It did not: TopoHub does, and stores the result as `dist`. So the
check is on the data, and also catches a copy of such a file. Lengths are ignored if each equals the great circle between
positions that cannot be degrees. A range check finds 11 networks. `india35` is in range, but its positions are whole
numbers from 0 to 49, nowhere near India, so positions that are all whole numbers count as a drawing too.

We considered lengths in proportion to the drawing. They would look measured and are not. Every link gets 100 km, which
nobody will mistake for data.

## When to refuse

Making up a length is fine when the file has none, and wrong when it has one that we failed to read. So a link with an unread
`weight` or `cost`, or with positions that might be degrees, is still refused. The old rule refused whenever an edge had any
attribute at all, and the Zoo's edges have a `LinkSpeed`.

A bare `delay` could have been ignored, refused or read as milliseconds. Ignoring it invents a number while the file has one,
and simulators write delays in anything from picoseconds to seconds. It is read as milliseconds if that is plausible for the
link's length, and refused otherwise.

## Which end is a

`delay_ab_ms` needs to know an edge's first end, and an undirected NetworkX graph forgets it: it yields the end that was added
as a node first. Reading the attribute naively would have swapped the delays of some links and not of others. The readers
therefore always build a directed graph. An undirected graph from Python with two different delays is refused.

## NetworkX's readers

We kept them, and hand them a mended document. Its GML tokenizer reads `1e-05` as the number 1 and a key `e`. Its GraphML
reader drops defaults that are `for="all"`, drops nested graphs, lets an edge overwrite a parallel one with the same id, and
makes a new node of a misspelled end.

## Result

| Collection | Networks | Imported before | Now | Largest median link, before and now |
|---|---|---|---|---|
| Topology Zoo, original GML and GraphML | 552 | 174 | 552 | 2,802 km; 7,195 km (Airtel, which spans the globe) |
| TopoHub's SNDlib | 26 | 26 | 26 | 11,695 km; 902 km |
| The rest of TopoHub | 681 | 681 | 681 | 7,197 km, unchanged (Airtel again) |

Each Zoo network gives the same nodes, delays and demand from its GML and from its GraphML. Of the networks that imported before,
only the 12 drawings and two Zoo files with no coordinates (`Internet2`, `IntNetworkmap`) changed in any of those.

## Smaller rules

- In the Topology Zoo's files, a `hyperedge` node is a fork in a cable. It becomes a relay named `junction`, and gets a site
  only if it is named. A node with `Internal 0` belongs to another network, and is chosen last.
- Repeated names get `-1`, `-2`. A name that starts like a formula gets `_` in front.
- GraphML's defaults apply. In JSON, a link may name its ends by the nodes' ids or names or, if the nodes have no ids, by their
  places in the list. Attributes may be one level down, under `attributes`, `properties`, `metadata` or `data`.
- For generated demand, each site gets a log-normal weight, and a client picks a partner in proportion to its weight over its
  distance in hops.
