"""Which requests an endpoint accepts, and when and by which route it books their chains."""
