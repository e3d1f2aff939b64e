# The JavaScript example, given a copy of a live folder, used the original's pairs

**Found by.** An outside check of the clients.

**How it showed.** It connected to the original and measured its pairs, so the original's own program was refused as `used`.

**Cause.** The check of an address file's place was added to the Python client alone, and the manual's protocol did not tell of
it.

**Fix.** The example compares the inode, and the protocol says that a client must.

**What else was tried or thought.** A fix at the site would protect every client, but a copy has the same token, and the site
cannot see which file a client has read.

**Cost.** None.

**Test.** `test_it_does_not_use_the_addresses_in_a_copy_of_a_folder` in `tests/client/test_bare_receiver.py`.
