"""Saving a run in the middle, and going on from there. Both engines use this."""
