# A loss of 1% ruined a route with a link of many rounds

**Found by** an outside check with extreme hardware. A route that ends in a short, poor link fell from 47 pairs a second to 3, where `greedy` gave 32.

**Cause.** A link's next round follows a microsecond after the herald is due, and a chain ends if it misses one. Repeats of a message were a quarter of the margin apart, so no repeat of a herald came in time. With hundreds of rounds, nearly every chain lost one.

**Fix.** A chain's heralds are repeated at once. The route gives 40 pairs a second.

**Options that we did not build.** A spacing by the link's own delay is still longer than a round has to spare. Skipping missed rounds needs both sides to agree on where they go on.

**Cost.** A cut that is shorter than the margin now takes a herald's repeats with it. No more messages are sent.

**Test.** `test_the_default_keeps_the_rules`, for `lost_messages`.
