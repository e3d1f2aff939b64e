"""Plans of circuits that purify."""
