# Windows follow from the route and the hardware

## The problem

Two sites never passed about 80,000 pairs a second. A link of 0.1 ms with 200 memories and a chance of 0.2 should give 333,000, and `plan` said
349,000. Every fixed window had been chosen for 16 memories, where none binds. So we read each constant of the protocol, and ran lines with 1,024
memories or tries of 1 µs beside their theory and `plan`. All figures are from `sim`, in pairs a millisecond.

## What was found

| Limit | Now | Case | Before | After |
|---|---|---|---|---|
| 512 ledger entries on their way, and 1,024 pairs of a request under way (changed together) | No window, and the route's own | The link above | 82 | 329 |
| Link repair kept 256 messages | 16 for each memory | 1,024 memories, 1 ms, 1% loss | 84 | 170 of 171 |
| A quick link made 128 pairs a memory in the slowest link's period | In proportion to their widths | One memory beside 1,024 | 26 | 66 |
| One identity a microsecond at a site | Aliases | 1,024 memories, 1 µs | 992 | 141,000 |
| The next circuit was booked only as the last ended, and then waited 20 µs of margin (changed together) | In advance for a stream, and at most one delay | The same | 141,000 | 164,000 of 171,000 |
| 20,000 open requests in a ledger | Twice what fills the routes, if that is more | 40,000 clients | 34,125 refusals | 138 |

Three more went on reading alone: 256 early ledger updates, 128 spare measured pairs, and 60,000 pairs in a scenario's request.
A request's bookings were a linked list with the oldest last, so each verdict walked the whole window. They are now a map.

**The ledger needs no window.** Each entry that is not agreed holds up a request or a pair, so the requests' own windows bound it. After a timeout it still sends
one update until that is answered. A reconciling peer still gets 512 at most, since it fetches a longer backlog itself.

**Identities.** An identity has 47 bits of microseconds and 16 of node number. A longer lead only postpones the limit. Finer stamps would change what every stored identity
means, and shorten a cluster's life. But few networks use all 65,536 numbers, so a node that has used up its lead takes *aliases*: its number plus multiples of the count of nodes.
Old identities read as before, and slower runs keep theirs. A site has 65,536 over the count of nodes each microsecond, which is 71 million a second on `continental`.

**`plan` was wrong too.** A circuit's rehearsal ended after 256 pairs, which 1,024 memories give in one tick. It said 1,965,000 for 1,024, and 240 for 128. Rehearsals now grow with
the width, and count whole instants. A timetable's gave up for a formula that was 20% low. We first let it grow with the request's window, and `plan` then took over a minute, since
most of a window only awaits verdicts. It now stops growing at 4,000 chains.

**A wide rehearsal ended too soon.** For three hops of 1 ms with 1,024 memories and `keep` pairs, `plan` said 88, and a run gave 90 in its first 100 ms and 109 from then on. The first rush of bookings
is declined, and a route forgets that over six base timeouts, by which time 4,000 pairs have long been made. The rehearsal now plays on until that crowding no longer holds it back, for twelve base timeouts at most,
and says 110. On four other wide routes it is within 3% of a far longer rehearsal.

**What looked like one more limit was none.** Two wide timetables were both seen to give 960,000 pairs a second. One of them gives 1,780,000 once its requests are under way. The other had
[collapsed](lone-links.md).

## What is left

- A circuit numbers its good tries in 16 bits, so the widest are renewed every 32,000 link pairs. That is probably most of the 4% above.
- With sites twice as wide as the relays, the rehearsal of the route above keeps more crowding than a run, and says 98 for 110.
- An end looks at all its unleased halves after each event, so a pair of the widest circuits takes several times the CPU time of a narrow one's.
