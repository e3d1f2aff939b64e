# The run's key lets its holder run code

**Found by** a review of the manual.

**How it shows.** A host that is started by hand takes the sealed copy of your functions from the other hosts, and so from whoever has the key.

**Why nothing was changed.** To give a host the key is to join it to the cluster, and the key grants as much already. This is from reading the code, and was not tried.

- A machine that joins names its address and its interpreter, and the next `up --out DIR` runs that interpreter there, with the operator's login (`joining.py`, `launcher.py`).
- A replacement with an empty folder and none of your modules must get the copy from the others. So must a host whose module has changed since, or one run would have two policies.
- A host loads a copy only for a function that its own scenario names (`plugins/own_code.py`). With none, it loads nothing that it is sent.

Accepting only a copy that the host can seal itself lost, since it would turn those replacements away. The manual now says to guard the key like a login.
