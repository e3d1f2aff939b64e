# A client with many peers could never reconnect

**Found by** an outside check with 310 sites whose names had 100 characters.

**Cause.** A hello names each peer twice, and no line could have over 64 KiB.

**Fix.** The first line has room for a cursor with every site of the network, at the site, the tunnel and the teams' proxy. The limits on a welcome grew likewise.

**Test.** `test_a_hello_has_room_for_a_cursor_with_every_peer` in `tests/gateway/test_room_for_answers.py`.
