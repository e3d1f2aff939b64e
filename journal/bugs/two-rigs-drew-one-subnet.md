# Two rigs could draw one subnet

**Symptom.** In one run of the whole suite, hosts of one test ended with "cannot take port 7400". Both hosts of another ended between writing `run.json` and `cluster.json`,
which is when they take their port. Both tests passed when they were run again.

**Likely cause.** Each rig drew one of 32,768 loopback subnets and never looked whether it was taken. With 20 clusters up at a time, a thousand draws give a clash about every other run.
Who held the two ports was not recorded. A listener on every address would have failed many more tests.

**Fix.** A rig holds a socket in its subnet for as long as it lives, and draws again if another has it. Probing the hosts' own port would not do, since tests stop and restart their hosts.
