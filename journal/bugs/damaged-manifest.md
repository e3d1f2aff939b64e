# A damaged manifest was believed

**Found by** an outside check of checkpoints.

**How it showed.** One flipped bit in a trace's length made `--resume` cut a good trace, and report a broken promise. One in `kept` gave a traceback.

**Cause.** A manifest had checksums of the saved files, but none of itself.

**Fix.** It ends with a checksum of its bytes and its time. A damaged `kept`, `run.json`, `scenario.json`, `engine.json`, `cluster.json` or `generation.json` is named, with status 2. A keeper checks each block of its copies as it starts, and
leaves a damaged one to the other machines that have it. It also refuses another build's checkpoint before it moves any file.

**Cost.** A resumed keeper reads its copies once more.

**Test.** `tests/faults/test_untrusted_checkpoints.py` flips bits all through a manifest. `tests/cluster/test_durable_runs.py` damages one machine's copies.
