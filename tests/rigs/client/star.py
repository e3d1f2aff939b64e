"""Sites `a`, `b` and `c` round one relay, with no noise and no load."""

from rigs.cluster.fleet import Fleet

QUIET = ("--set", "hardware.fade_ms=200000", "--speed", "1")  # a lease can last a wall minute


def write_star(rig):
    (rig.path / "nodes.csv").write_text("name,role\na,endpoint\nb,endpoint\nc,endpoint\nhub,relay\n")
    (rig.path / "links.csv").write_text("a,b,delay_ab_ms,delay_ba_ms\na,hub,2,2\nb,hub,2,2\nc,hub,3,1\n")
    (rig.path / "scenario.toml").write_text(
        '[network]\nnodes = "nodes.csv"\nlinks = "links.csv"\n[hardware]\nlink_fidelity = 1\ncoherence_ms = 1e9\n'
    )
    return "scenario.toml"


def on_machines(rig, *options):
    """The site `a` has one to itself. Returns the fleet, and each node's rank."""
    fleet, scenario = Fleet(rig, 4), write_star(rig)
    for rank in range(4):
        fleet.start(rank, scenario, "--up", "--wait", "240", *options)
    status = rig.wait_for(lambda s: set(s["machines"].values()) == {"running"}, "all run", fleet.folder(0))
    machines = {name: node["machine"] for name, node in status["nodes"].items()}
    assert machines["a"] not in (machines["b"], machines["c"], machines["hub"]), machines
    return fleet, machines
