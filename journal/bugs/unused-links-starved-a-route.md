# Links that a route did not use could starve it

**Found by** an outside check with extreme hardware.

**How it showed.** Vienna and Bratislava got nothing on GÉANT's map with 0.2 dB/km, and 192 pairs a second under `calendar`. A spur of lossy links took a good route from 630 to 3 or 0. Slow links did the same.

**Cause.** One slot and one margin serve the whole network, and both came from the median link. The slot grew to seconds, and every chain and circuit starts on a slot's edge.

**Fix.** The quickest route between any two sites limits both. Each of its links allows a quarter of its time for a try, or a 512th of its time for a pair if that is longer.
A network of like links has the same slot as before, and so do all the packaged scenarios that we compared. A circuit on rare links may book more of the finer slots, so that it lasts as long as before.
The two cases now give 188 and 644.

**Options that we did not build.** A slot for each node would need starts that suit every node of a route, and declines that name them. Medians over the links that the demand uses would not help outside clients.

**Cost.** Calendars on slow links walk through more slots, so a slot is at least a 256th of what most links need. Timeouts still go by the median link. Beside links of 20 ms or more, one drawn route lost 11%.

**Test.** `test_the_default_keeps_the_rules`, for `unused_links`.
