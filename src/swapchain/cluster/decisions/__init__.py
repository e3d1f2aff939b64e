"""What the council's leader proposes. Nothing here has a clock or does I/O, so the council's simulator can drive it."""
