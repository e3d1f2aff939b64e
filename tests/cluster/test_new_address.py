"""A machine's name may come to lead to another address."""

from rigs.cluster.fleet import Fleet, deliver_five, lose, two_sites_on_one_machine
from rigs.cluster.recovery import Run
from rigs.cluster.takeovers import UP, all_run

# Each name leads to the address in the file of that name.
_NAMES = """
import pathlib, socket

def look_up(name):
    file = pathlib.Path({path!r}, str(name))
    return file.read_text() if file.is_file() else name

socket.gethostbyname = look_up
socket.getaddrinfo = lambda name, *more, real=socket.getaddrinfo: real(look_up(name), *more)
"""


def test_a_replacement_with_a_new_address_joins_and_holds_the_mirror(rig):
    fleet, names = Fleet(rig, 2), ["alder", "birch"]
    for name, address in zip(names, fleet.addresses, strict=True):
        (rig.path / name).write_text(address)
    (rig.path / "hosts").write_text("\n".join(names))
    rig.run_first(_NAMES.format(path=str(rig.path)))
    for rank in range(2):
        fleet.start(rank, *UP)
    nodes = all_run(fleet)
    a, b = two_sites_on_one_machine(nodes)
    home = nodes[a]["machine"]
    far = next(name for name, node in nodes.items() if node["endpoint"] and node["machine"] != home)
    lose(fleet, 1 - home, "empty", None)
    (rig.path / names[1 - home]).write_text(f"{fleet.addresses[1 - home]}9")
    fleet.start(1 - home, *UP)
    all_run(fleet, home)
    assert len(deliver_five(fleet.folder(home), a, b, "needs-the-mirror")) == 5
    assert len(deliver_five(fleet.folder(home), a, far, "needs-the-bridge")) == 5


def test_a_replacement_with_a_new_address_joins_a_run(rig):
    run, names = Run(rig, 3, "--speed", "0.2"), ["alder", "birch", "cedar"]
    for name, address in zip(names, run.addresses, strict=True):
        (rig.path / name).write_text(address)
    (rig.path / "hosts").write_text("\n".join(names))
    rig.run_first(_NAMES.format(path=str(rig.path)))
    rig.hold_at(1200)
    run.begin()
    run.passes(1)
    run.destroy(0)
    run.passes(1, ranks=[1, 2])
    (rig.path / names[0]).write_text(f"{run.addresses[0]}9")
    run.begin(0)
    run.passes(0, ranks=[0, 1, 2])
