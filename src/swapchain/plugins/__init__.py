"""Seals a researcher's own functions, and runs the copies. Their mistakes are contained and counted."""
