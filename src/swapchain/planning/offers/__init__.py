"""Finds what the planner can offer for a need."""
