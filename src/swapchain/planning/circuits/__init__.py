"""Plans for circuits, whose relays swap segments as they become ready."""
