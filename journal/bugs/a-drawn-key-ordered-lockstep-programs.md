# A drawn key decided the order of lockstep programs

**Found by** an outside check of clients' records.

**How it showed.** Two programs of one application at one site submitted with no key, and got other pairs and bits on each run of one seed.

**Cause.** Such programs take turns by a digest of their commands, and the Python client draws a missing key at random.

**Fix.** A key of that form, 32 hexadecimal digits, is left out of the digest.

**What stays.** Two programs whose commands are then all alike go in the order in which they attached. The site has nothing else to tell them apart by.

**Test.** `test_and_also_with_keys_that_are_drawn_as_the_python_client_draws_them`.

**Later.** That guess also caught a user's own key of that form, such as an MD5 sum, so programs that differed only in such keys went in the order in which they had attached.
Now no key is in the digest. Keys have a second one, which only breaks ties, and the client's default begins with `drawn:` and is left out of that too.
Leaving out only the marked keys would have let a program's own random keys decide the order.
