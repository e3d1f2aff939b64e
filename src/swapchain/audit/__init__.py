"""The auditor: checks the files of a run against the five promises, with no logic from the protocol."""
