# Metrics and the live page come from a process that only asks

An operator could watch a cluster only by calling `status` again and again, and that had no waits, refusals or void pairs.

| Where the server runs | Verdict |
|---|---|
| In the host | Not built. A host answers the council's heartbeats, and drawing the map would hold its interpreter for seconds. A dead host could not say that it is dead. |
| In a process that asks the hosts as `status` does | Chosen. It is the same under `run`, `up` and `host`, and after `up` it outlasts a crash. |

It asks only when someone looks, so the page keeps its own history.

A site counts into an array of its own, which it adds to its shared counters at the end of a turn. Counting straight into shared memory would have put that memory into checkpoints.
Counters are by site and not by machine. When one of a machine's shards starts again, the machine's sum falls, and Prometheus would take all that is left for new requests.

The page has the report's map, drawn once, and a script colours it.

## Two tests that could not fail

- The browser's test read the colour of the very element that the script had coloured, and passed. A screenshot showed the dead node still yellow, since Matplotlib gives each dot's shape a fill of its own.
- The test of the alerts gave its series no `interval`, so they had no value at the time in question, and "no alert fires" held for any rules. The case in which all must fire showed that.
