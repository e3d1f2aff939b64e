# Outcomes in a NetQASM message arrived as 0

**Found by** an outside check that ran ordinary NetQASM programs as a new user would. Half of all teleported states were wrong, with status 0. Tuples also became lists.

**Cause.** An outcome is a `Future`, an `int` whose own value is 0, and `json.dumps` wrote that. The same mistake made `remote_entangled_node` always name the first party, and read an outcome that was used as an angle as 0.

**Fix.** A message is a deep copy in which outcomes and arrays are replaced by their values. It stays in the process, and its number crosses the network. Pickling it through the site was rejected, since a team's client would then unpickle what a host sends. Operands and node numbers go through `int`.

**Test.** `test_a_message_arrives_as_it_was_when_it_was_sent`, in `tests/client`.
