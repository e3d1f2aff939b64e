# A sealed copy was not its original

**Found by.** About 100 small modules in the styles that researchers write. Each was called once as imported, and once as a loaded copy in another process.

**How it showed.** Already under `sim`, with status 0 and no message:

| The module had | Imported | The copy |
|---|---|---|
| `class Limits: short = 1; medium = 2; long = 3`, listed through `vars` | 1, 2, 3 | 3, 2, 1 |
| Rules that it found through `globals()` or `__subclasses__()` | In the order of the file | By name |
| A subclass of `dict`, `list` or `float` that turns 2 ms into microseconds | 2,000 | 2,000,000 |
| A metaclass or `__init_subclass__` that keeps a register | Each class once | Some or all twice |
| An attribute on a subclass of an array or a `Counter` | Its value | The class's default |
| `cache_clear()` on a cache that the import had filled | A new value | The old one |

Other modules were refused or failed: an enum's aliases, a chain of 2,000 objects, `cachetools.cached`, `@name` in a pandas query, and a look for a library's version.
Under Python 3.14 a class lost its annotations, and logging an exception counted as reading a file.

A sweep also kept its results after an edit to a line that sets something in a library, and after a package from a repository or a wheel was installed again under the same version.

**Cause.** `pickle` does not copy an object. It builds one, through the class's own methods, and cloudpickle sorts what it writes. The trial could not show that,
since it compares one load of the copy with another. The tests asked whether a value survives, and not whether the answer is the original's.

**Fix.** Loading runs none of the user's methods, unless a class says how it is pickled. The library's base class builds and fills each object, and a library's metaclass each class.
Names keep the order of their definition, which is as repeatable as a sorted one. A sweep's digest has the sources, and the version of a package from no index has a digest of its files.

**Not chosen.** The trial could ask the original too. It would catch only what its few questions reach. It would also fill a notebook's caches, and so change the next seal.

**A wrong step.** The first rule for a library's wrappers took in every callable that names a user's module, and so refused each `staticmethod`. The same modules showed that at once.

**What lies outside an object.** Three more kinds were silent. A first copy now shows whether any applies, and a second is then made.

| The copy lacked | Now |
|---|---|
| An `id()` among its values | It is loaded as the new address of that object. |
| The memory that two arrays share | They are views of one buffer again. A lone view is copied as before, so a slice does not bring in a huge array. |
| What the import had set in a library | The sources' assignments and `set...` calls on a library that the function uses are read back, and made again on loading. One that cannot be read back is refused. |

We weighed running those statements again, and comparing each library with a fresh import. The first would repeat `random.seed` or a deletion in the user's session, and the second takes caches for settings.
Our first version passed `numpy.seterr(all="raise")` on to the audit, which then failed. So a copy has context variables of its own.

**Settings made in other ways.** That first reading knew a library only by the name in an `import`, and a setter only by `set...` or `update`. It missed `from mpmath import *`, an alias,
`setattr`, an `append` to a library's list and `csv.field_size_limit(9)`. `sim` had all of those, since it ran in the process that had imported the module, and `run` had none.
Names are now resolved through the module's live variables. Of a library's object that is handed on, every attribute that the sources assign anywhere is read back.
A call at the import whose result is dropped, and which is given none of the user's data, can only be for its effect on the library, so it is refused unless it can be read back.

No reading can tell `old = csv.field_size_limit(9)` from a computation. So the `sim` command now imports in a child, as `run` does. Both then have only the copy, and both refuse it if
its trial differs from the child's. Replaying the import in each node would have caught every case, but it would read today's tables again, which sealing exists to prevent.

Nothing in Python shows what compiled code reads, but the kernel counts each thread's bytes. A library's look at its own files counts too, so a refusal could be false. A sweep
only declines to reuse such a run, and tries the function once beforehand, so that first uses do not count. A folder's `Run.scenario`, and a sweep of a folder, had also run today's files. Whatever comes from a folder now runs its copy.

**swapchain was taken for the user's code.** A package that was installed from a folder which still exists counts as the user's. After `pip install .` that was true of swapchain itself, so every policy that imports it
was refused, and `explore` stopped at its first such case. The tests install from a copy that they delete. Its own files are now ruled out first.

**What is left.** A set keeps its members, but not its order, which Python does not promise.
A function that Numba compiles in a call looks for its module by name, which is a mistake where that is not imported.

**Tests.** `tests/plugins/test_copies.py` and `tests/workflow/test_stale_results.py`.
