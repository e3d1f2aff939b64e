# On a full disk, sites died of SIGBUS and one request got no answer

**Found by** an outside check with real small file systems.

**How it showed.** On a full ext4 with blocks of 1 KB, a restarted site died again and again. On a disk that fills without warning, the first request got no answer until there was room.

**Cause.** SQLite allocates one block for each page of the file that it maps, which leaves holes if blocks are smaller. A site refused requests only after some write had failed.

**Fix.** On such a file system a site waits for room before it opens its file. A site overwrites one byte in `disks/` before it takes a request.

**What is left.** A request whose own write or sync fails after that try still waits. It cannot be refused, since a failed write may have arrived, and
the request would then be accepted after its refusal. A full btrfs was not tried.

**What else was tried.** The try could sync its byte. On a busy machine, 1,000 tries took 1.3 microseconds each without the sync and 530 with it, as
medians, and one in a hundred took 8 ms. The site would stand still that long for every request, and for good on a disk that hangs. A disk can
also fail between that sync and the request's own, so the wait would only be rarer. A record of the refusal would need the same disk, and with a second write
that confirms the first, it is the second that is in doubt. So no fix is both safe and complete. The client's own timeout, and asking again with the same key, remain the way out.

A later attempt asked whether the site could refuse such a request and drop its write. We failed every `fdatasync` under `disks/`, submitted a request, killed every process
before the disk worked again, and brought the cluster up. The request was delivered in five tries of five, so a refusal would have been a wrong answer. Erasing the write needs a sync
of the same disk, and on several machines the mirror has been sent the write before the sync. Closing the connection only makes the client send its key again. What remains is a new
kind of answer that says "in doubt", which no released client knows.

**Tests.** `test_the_first_request_to_meet_a_failing_disk_is_refused` in `tests/cluster/test_io_errors.py`, whose case of a failing sync is expected to fail,
and `test_a_site_waits_for_room_before_sqlite_maps_small_blocks` in `tests/cluster/test_small_blocks.py`.
