# A late hello closed its client's live connection

**Found by.** An outside reading of the clients' code.

**How it showed.** With a team at its limit, the hello of a try that the client had given up closed the connection in use, with its qubits.

**Cause.** Any hello with the client's name took the place of its oldest connection.

**Fix.** A connection that has had a command is closed only at the new one's first command. Further tries replace each other.

**Cost.** Until then, the site holds one more connection for each that is being replaced.

**Test.** `test_the_hellos_of_tries_that_were_given_up_leave_the_live_connection_alone`.
