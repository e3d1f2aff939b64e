# A restart passed its check and stopped the cluster

**Found by** two outside checks of the operator's tools. The second flipped a bit in one file of a running host after another, and gave `restart` each time.

**How it showed.** All hosts stopped, and one or all of the successors exited. With three machines or fewer, nothing served until somebody logged in.

**Cause.** A successor needed more than the probe had tried, and more than its predecessor needed to go on.

**Fix.** A successor does without whatever it can, and the probe reads the rest.

| What a successor needed | Now |
|---|---|
| The script that was first started, which a deployment had pruned | It runs `python -P -m swapchain`, and so finds the package as the probe did. |
| A reader of its output | No command fails for a line of progress. |
| The address of `--listen` | It serves without, says so, and tries again every second. |
| The address of `--metrics` | It serves without, and says so. |
| `sealed-code.json` | It has its predecessor's copy, and writes the file again. |
| `addresses.json` | For any host, a damaged one counts as lost. |
| The note beside the key, every council's files, the headers and faults of inherited shards, and the other machines' names | The probe reads or looks up each, and the command refuses. |

**Rejected.** Falling back on the old code would meet the same damaged file. Handing the sockets on would not help in an upgrade from 0.6.0, whose hosts hand on none.

**What is left.** A file that goes bad in the seconds between the check and the start still stops its host. A host of 0.6.0 runs its first command line again, so its script must still be there.

**Tests.** `test_a_file_that_would_stop_a_successor_or_its_shards_is_found_first` and `test_a_successor_needs_neither_its_script_nor_its_output_nor_what_it_can_do_without`.
