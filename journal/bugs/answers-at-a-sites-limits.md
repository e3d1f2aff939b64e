# Wrong or missing answers at a site's limits

**Found by.** An outside check of the clients, as leads from reading. The tests below reproduced them.

| How it showed | Cause | Fix |
|---|---|---|
| A key that had been accepted was refused as `too_many_requests`. | A restarted site refused what it had no room to hold, before it knew its ledger. | It holds a `submit` all the same. Past 16,384 commands it closes the connection. |
| `too_many_clients` came without the proof, so no client could believe it. | The site refused before the `hello` had arrived. | A full site waits for the `hello` of up to 16 connections. |
| A client that closed its sending side got no answers through a tunnel. | The tunnel closed both directions at the site. It also looked for a client's leaving only after the `welcome`, which could drop commands sent in reply. | It passes on the half-close, and looks before the `welcome`. |
| `examples/receiver.mjs` sent no `last`, and missed a site with a hashed file name. | Neither was written. | Both are. |

**Cost.** A site may have 80 sockets of clients, in place of 64.

**Tests.** `test_an_accepted_key_is_not_refused_while_its_ledger_is_being_agreed`, `test_one_client_too_many_is_told_so`,
`test_a_client_that_has_sent_its_last_command_still_gets_every_answer` and `test_it_resumes_with_the_subject_of_its_cursor`.
The second used to expect a refusal before any `hello`, which was the bug.
