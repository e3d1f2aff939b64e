"""Writes small files durably, and copes with a full disk."""
