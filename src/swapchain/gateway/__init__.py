"""An endpoint's server for outside clients: JSON lines on a loopback socket, served inside the node's process."""
