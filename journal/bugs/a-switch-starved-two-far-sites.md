# A switch gave two far sites nothing

**Found by** an outside check of a hub with sites at 5, 100 and 100 km. The far two got no pair with each other in 4 s, and `plan` called them served.

**Cause.** The switch pooled whenever that raised the sum of the rates. Its rule served only circuits that had a half on both links. The near link always has one, so it took each far half as it came, and two far halves never met.

**Fix.** The switch's rehearsal counts each two sites' pairs, and pooling loses if it leaves any of them clearly under half of what they get without it.
Where a stock or `protocol.switch` forces pooling, a circuit that has gone without for three rounds of all the circuits may keep one half waiting during the fourth.

**Options that we did not build.** Keeping a half for whoever has waited longest would cost an even switch the gain of pooling. Keeping one until its partner comes would hold a memory for ever beside a dead link.

**Cost.** Two far halves could have made two pairs with the near site. The hub gives 180 pairs a second for 245, where 0.5.0 gave about 190, and nobody starves.
Two of eight drawn stars give 0.78 and 0.85 of the rate of 0.5.0, mostly at the near site, though their shares are more even. We did not trace that.

**Tests.** `test_two_far_sites_get_pairs_beside_a_near_one`, the test before it, and `test_the_default_keeps_the_rules` for `uneven_star`.
