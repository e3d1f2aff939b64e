"""What a site's gateway and its clients both know: the messages, and where a site listens."""
