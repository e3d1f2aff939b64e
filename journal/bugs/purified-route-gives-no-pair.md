# A route that was planned with purification gave no pair

**Found by** the explorer, at seeds 20395845 and 20408928, and by an outside check on plain hardware.

**How it showed.** `plan` expected hundreds of pairs by the deadline, and the request expired.

**Cause.** There were two. The rehearsal checked a segment's age only when its leader acted, but the partner acts a crossing later, and the leader hears a round trip
later. By then a real node had discarded its half, every time. And where a link's delay was a whole number of ticks, a try in vain kept its memory over the next tick.
With links that never fail, the two sides then tried at alternate ticks for ever.

**Fix.** The rehearsal checks each half when its own node hears. Such a link ticks one tick later.

**Cost.** Some schemes at the edge of a lifetime are no longer chosen. A purified link whose delay is a whole number of ticks has one tick more between its tries.

**Test.** `tests/planning/test_accepted_requests.py`, which also runs one request on each of 80 drawn networks.
