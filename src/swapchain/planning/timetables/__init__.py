"""Plans for chains, in which every try and every swap has its time."""
