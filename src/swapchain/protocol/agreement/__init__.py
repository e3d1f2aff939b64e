"""When an end may use a pair. Chains and circuits only bring the commit here; nothing else decides an opening."""
