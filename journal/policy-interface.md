# What a researcher writes

[Mistakes in a researcher's own code](mistakes-in-own-code.md) replaces what this says of errors during a run.

## The problem

A researcher could only give load times for a timetable. Nothing could react to which links were up, so no policy of the
literature could be tried. Whatever replaced that had to keep the promises however wrong the policy was.

## The policy

| Shape | For | Against |
|---|---|---|
| A table of cut-offs and reaches | Nothing to check at run time. | Every new idea needs a new key. |
| A class with a method for each event | It can remember. | Its state dies with the relay, and differs between `sim` and `run`. Interpreted code cannot subclass compiled code. |
| A function from a view to actions | It can be tried on made-up views before a run, and the core can refuse any action. | It is called after every change, with a view that is built each time. |

We took the function. The built-in policies use nothing else, and each is under ten lines. `order = "auto"` has no policy of its
own: it is `nested` with [another tree](circuit-plans.md), since swap-asap is the tree of one level.

The first view also listed the relay's live swaps, for Li, Coopmans and Elkouss's scheme, which restarts both sides after a cut-off.
`Clear` does that alone, so the list went before it was landed. A flag to match the youngest halves first went too. On 150 drawn routes it gave
0.996 of the rate of oldest first, once each side's memories were sized to its use.

## The routing rule

It could have been a weight for each link, which the planner's own search would use. That is quick, but cannot say "these two
disjoint routes". So the rule gets a NetworkX graph, which researchers know, and returns paths. Other sites and broken links are hidden
from the graph, so a one-line rule fails over correctly. The planner still times each path, and so a rule cannot make a pair that does not fit.

A mistake that shows in the first 20 pairs of sites stops the run before it starts. A later one counts as no route, because a node that
raised an error would be restarted, and would raise it again.
