# `up --out` forgot `--take-over-after never`

**Found by** a developer, by reading. After a full stop the cluster came up with takeovers on, and without `--keep-traces`.

**Cause.** The last options were used only if some host still answered.

**Fix.** Both stay as the folder had them, unless they are given. `--speed` keeps its documented default.

**Test.** The last in `tests/cluster/test_ssh.py`.
