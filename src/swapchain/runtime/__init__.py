"""What drives one node under either engine: its event queue, its clock, its faults and its built-in clients."""
