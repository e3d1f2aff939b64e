# A client of a copied folder acted on the original cluster

**Found by.** An outside check of the clients, after the [same fix for commands](commands-on-a-copy.md).

**How it showed.** A program that waited for the copy to come up cancelled a request in the original, and had its own delivered
there.

**Cause.** The address files and the run's identity are copied with the folder, so all of the client's checks passed.

**Fix.** An address file says where it was written. The Python client passes over one that lies in a copy of its run's folder. One
that somebody has put into a folder of their own still serves.

**What else was tried or thought.** The first fix compared the run's folder, and so turned away one whose `gateways` is a link.

**Cost.** None. A client of the bare protocol does not make this check.

**Test.** `test_a_copy_of_a_live_folder_is_no_way_to_the_original` in `tests/client/test_staying_with_a_run.py`.
