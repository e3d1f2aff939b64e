"""What a network could deliver, worked out from its plans without running it."""
