# A forwarded connection was closed once others had used 4,096 keys

**Found by.** An outside reading of the clients' code.

**How it showed.** Its next `submit` closed it, with its qubits, however much later that came.

**Cause.** The site cannot see whether a forwarded client has left, and never forgot which keys other connections had overtaken.

**Fix.** A `ping` says how many lines the client has heard. The site then forgets all that happened before the last of them.

**Cost.** None. The Python client pings every second, so the site still closes it if its key, or 4,096 others, were overtaken in the last two seconds.

**Test.** `test_a_forwarded_connection_outlasts_any_number_of_others_keys_if_it_pings`.
