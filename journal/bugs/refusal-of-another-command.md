# `ask` got another command's refusal

**Found by** an outside check of the clients. It was refused as `overloaded`. A refused `hello` also lost its `ref`.

**Cause.** A request's refusal went to the first command that waited for its key, though the submit's client might have left.

**Fix.** It goes only to the submit that made the request, and the others are tried again. A refused `hello` has its `ref`.

**Cost.** None.

**Test.** `tests/gateway/test_connection_order.py`.
