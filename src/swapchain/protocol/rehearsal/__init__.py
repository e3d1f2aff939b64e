"""Plays a timetable through on an idle route, for the estimate that `plan` prints. No run uses it."""
