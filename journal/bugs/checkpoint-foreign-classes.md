# A checkpoint could load foreign classes

**Found by** an outside check of checkpoints.

**How it showed.** A pickle named `pathlib.Path` through a module of swapchain that imports it, and wrote a file. A plainly foreign class was refused, but with a traceback.

**Cause.** Persistent ids were looked up with no test. Three of the loader's helpers also handed out too much: a `vec` of depth 0 was any built-in, a method was any attribute, and a path could leave the folder.

**Fix.** A persistent id must name what the saver counts as a constant, and each helper checks its result. `sim` loads the checkpoint before it cuts any file, and refuses with status 2.

**Cost.** None. A checkpoint still calls swapchain's own classes with arguments of its choice, so it must still be trusted.

**Test.** `tests/faults/test_untrusted_checkpoints.py` tries each of those ways.
