# A crafted checkpoint could create files outside its folder

**Found by** a review of [the first limits on what a checkpoint may hold](checkpoint-foreign-classes.md).

**How it showed.** A pickle called `BufferedTrace` with a path of its choice, and then that object's `rotate`.

**Cause.** A checkpoint could name every class of eleven packages, call it with any arguments, call any method, and set any field of any object that it could reach.
Reading the code showed more ways: a store, a run folder, the policy loader, the fields of the loading process's own trace, and a handle of the C library that counted as a constant.

**Fix.** A checkpoint now holds state, and gets its ways out from the process that loads it.

- It may name only modules that open no file, and seven other classes. Three of those use files, by the fields `_path` and `_folder`. The loader takes only a path within the folder, and only the folder being resumed.
- A class with an `__init__` of its own cannot be named, only made blank. So neither loading nor a saved timer can run one.
- Loading calls no method, and sets fields only on the blanks that it made. The instructions of `pickle` that go round this are left out.

**Cost.** Only the unpickler that is written in Python lets instructions be left out. Loading a checkpoint of `continental` under `sim` takes 9.0 s of CPU time, in place of 0.7 s. It is 2% larger.

**What else was thought of.** A signature needs a key outside the folder, and folders are resumed on other machines. An audit hook would guard the load, but not the
timers that fire after it. Checking the paths alone leaves `BUILD`, which sets the fields of any object or class.

**What this is not.** It is no sandbox. A crafted checkpoint can still give nonsense or a crash, and the folder's scenario can name any module.

**Tests.** `tests/faults/test_untrusted_checkpoints.py` tries each way, resumes a real checkpoint with a trace that lies elsewhere, and searches the modules that may be named for ways to open a file.
