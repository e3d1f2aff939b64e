"""Plays a timetable through on an idle route: for the choice against a circuit, and for what `plan` prints."""
