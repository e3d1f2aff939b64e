"""A node's role in a circuit, whose links try again and again and whose relays keep the good segments."""
