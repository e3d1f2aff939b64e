"""How hosts, their children and commands talk to each other. Each of these processes runs its own side."""
