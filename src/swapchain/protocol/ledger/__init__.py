"""The log that two sites keep on both their disks, and the verdicts that they write in it."""
