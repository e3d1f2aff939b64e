"""The fewest added memories that serve a demand at a stated wait, found and checked by runs."""
