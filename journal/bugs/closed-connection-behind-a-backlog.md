# A closed connection's submit took effect after a later cancel

**Found by** an outside check of the clients. It is what was left of [refused, then accepted](refused-then-accepted.md).

**How it showed.** A client sent 10,000 submits and closed its connection. On a new one, a cancel of one key got `unknown_request`. That request was then accepted.

**Cause.** The site asked its kernel whether a direct connection had been closed. The end was still in the client's kernel, behind commands for which the site's had no room.

**Fix.** Before a command that a later connection has overtaken, the site reads all that waits, and only then asks. If over 1 MB waits, it closes the connection.
Closing every such connection, as for forwarded ones, is simpler, but would cut off two plain programs that share a name.

**What the fix broke.** Its tester paused a site in such a turn. The lines that were then read were carried out with the turn's old time, so a pair was used after the other
end had been told `lease_over`. A turn now takes only the lines that were read before the clock was. The limit also counted each read as 64 kB, and now counts bytes.
That count was first a local variable, and a test of full disks crashed a site with it: a stalled turn serves the same lines again from within. It is now the connection's.

**The same in the tunnel.** A site orders connections as it sees them, so it sees one that has waited at a paused tunnel last. The tunnel therefore dropped a client that had
closed before the welcome, and again the close could wait behind a backlog. To look for a close is to argue from something that has not arrived. The tunnel now wants something that has:
it forwards no command until the client's kernel has acknowledged the welcome, which a closed socket never does. So the site saw the connection before the client closed it, and before the next was opened.

Two connections that are opened at once can still reach the site in either order. A cancel therefore counts against every other connection, and not only the older ones.
At first that held only for forwarded ones. A program that kept one connection, and submitted on a brief direct one, could still be told `unknown_request` for a request that was then accepted.
The brief one may even wait in the kernel's queue of calls, so the site keeps the cancelled keys until it has seen that queue empty. Taking all the calls at once would be shorter, but a burst of dead ones could then get a sound client refused.
An `ask` does not, since a program that polls would keep another's submit of that key out for good.

To drop all that is sent before the welcome would also do, and the manual advises against sending it. But a client that does so would then reconnect for ever. A site could instead remember every key
that it has answered, but it would forget them in a crash that the paused tunnel outlasts. Neither was built.

**Cost.** One more system call for each overtaken command, and two for each forwarded connection.

**Test.** `test_so_is_one_ahead_of_more_than_the_site_can_receive` and the two tests after it in `tests/gateway/test_connection_order.py`, and the backlog in `tests/client/test_forwarding.py`.
The first file also has the brief connection, and kills, wipes or pauses either site with a forwarded submit at every stage. Those faults showed no further gap.
