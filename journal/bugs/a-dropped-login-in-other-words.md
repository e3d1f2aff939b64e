# A dropped login was not tried again with a current OpenSSH

**Found by** an outside check of the operator's tools, with conda-forge's client.

**How it showed.** `up --hosts` ended with "Connection closed by HOST port N" after one login.

**Cause.** The launcher knew a dropped login only by `kex_exchange_identification`, which clients from 9.6 on print for a hang-up only with `-v`. The tests' client was older.

**Fix.** That line, and the same for a reset, count too. A session that breaks later is reported in other words, and no login is repeated once its host has spoken. A server that hangs up for good costs half of `--wait`, as before.

**Test.** `test_a_login_is_tried_again_also_in_the_words_of_a_current_client`.
