"""How hosts, their children and commands talk to each other."""
