"""How rows reach the checks: in phases, buckets and rounds, in any number of processes."""
