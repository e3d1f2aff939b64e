# A use that was sent in time was refused

**Found by** an outside check of the clients. The site had been planning another request meanwhile. A burst of commands ahead of
the use did the same.

**Cause.** A site gave up waiting for a use by the wall clock, without reading what had come.

**Fix.** When the program's time is up, the site reads all that has been sent, and carries out the uses in it ahead of the other
commands. The old limit had also kept a stopped site from stamping a use with an old time. A site now asks directly whether it has
been left behind.

**Cost.** None.

**Test.** `tests/client/test_answers_in_time.py`.
