# A simpler report

## Matplotlib's layout, where it serves

We worked out each panel's margins from our own measure of the text. The reasons were that Matplotlib's layouts draw a figure twice, and misjudge letters that its
font lacks but the browser has. Neither holds now. The constrained layout can be run once, by hand, for all formats. And Matplotlib 3.11 sets a missing letter in
its Last Resort font, which measures 1.15 em, the very allowance that we had made. So 3.11 is now the least version.

The demo's report with 23 faults took 2.7 to 3.1 CPU seconds before, and 2.6 to 3.3 after (three times each, on a busy machine). `panels.py` lost its margins, and with them most of its
tuned lengths.

One try failed in the browser's check of every label. Aligning the y titles after the layout pushed a title of two lines off the page. They must be aligned first.

| Stays ours | Why |
|---|---|
| The key's columns, and a figure's height | Matplotlib takes both as given. |
| Wrapping names | Its wrapping breaks only at spaces, which some scripts lack. |
| The map's labels | It has nothing that keeps labels apart. |

## One tally

The window's waits had a pass of their own over all requests. Ranking sites by the window would have made a third. The one tally now also has each request's kind and
whether it was in the window, and the others follow from it. With `continental`'s tables repeated to six million requests, the tallies and the ranking took 1.1 and 1.2 CPU
seconds, against 2.1 and 2.1, and 174 MB against 160. Repeated rows add no new groups, so a real long run's tally will be larger. An hour's rows were not tried again.
