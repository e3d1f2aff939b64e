"""How a cluster that never goes back gets its first map from folders that have been used.

They may be of an earlier release or of a finished run, or their council's files may be lost or old. A missing map never
means that nothing happened. Each host therefore says what its folder holds, each node goes to the machine that ran it
last, and its first start asks every machine for the latest ledger.
"""
