# Deleting `gateways/` left the sites unreachable

**Found by** an outside check, as a lead. A developer repeated it on one machine and on three.

**How it showed.** The cluster stayed up, but no new client could connect.

**Cause.** A site or a tunnel wrote its address file only when it began to listen.

**Fix.** The process that listens looks for its files every second, and writes one again that it has missed twice. It does so through a descriptor of the run folder, and only
while `scenario.json` is there. So it writes nothing into a folder that has taken the name, and seldom gets in the way of `rm -r`.

**Cost.** Each site and tunnel has one more thread.

**What is left.** A file that is overwritten is not mended. The link in `gateways/` for a site that was taken over does not come back, so clients use `forwarded/gateways/`.

**Test.** `tests/cluster/test_deleted_addresses.py`.
