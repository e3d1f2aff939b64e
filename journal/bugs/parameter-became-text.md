# A parameter of `None` or `False` arrived as text

**Found by.** An outside check of the files, sweeps and reports.

**How it showed.** `--vary protocol.policy.idle=True,False` ran the same experiment twice, as both words are true.

**Cause.** Every value went through TOML, and what TOML could not read stayed a word.

**Fix.** `scenario/words.py` reads a parameter as TOML or as a Python literal. A value from Python is written as a word that reads
back as the same value and type, or else is refused.

**Cost.** A Python program that passed the text `"0.2"` to mean a number must pass the number.

**Test.** `tests/workflow/test_stale_results.py`.
