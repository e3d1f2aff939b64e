# The figures of 0.6.0

Commit d3247c44 of version 0.6.0 and release 0.5.0 (f01f8214) ran in turn, compiled, on a virtual machine of 32 AMD EPYC threads.
A cell has the median and the range of five runs, or of three in the last two rows. The row with a lossy channel has not been measured since.

| | 0.6.0 | 0.5.0 |
|---|---|---|
| **`run continental`, delivered per wall second** | **51,297** (41,938–54,439) | 48,185 (34,762–52,299) |
| Its whole command, s | 11.2 (10.6–13.5) | 12.4 (11.4–15.9) |
| Its peak memory without the last audit, MB | 2,563 (2,553–2,591) | 2,945 (2,928–2,966) |
| `sim continental`, delivered per wall second | 126,884 (84,455–137,068) | 91,217 (56,124–96,261) |
| `run` for 5 simulated seconds, with `channel.loss = 0.01` | 61,076 (44,756–65,482) | 45,330 (24,327–50,554) |
| `run` for 5 simulated seconds, on `generate continental --seed 4711` | 75,150 (54,826–80,093) | 59,704 (42,970–65,059) |
