"""Gives a cluster a researcher's policy."""

OWN = ["--set", "protocol.scheduler=greedy", "--set", "protocol.policy=own:policy"]


def write_policy(rig, statement):
    (rig.path / "own.py").write_text(
        "import itertools\nfrom swapchain.policies import Discard, swap_asap\n"
        "def policy(view):\n"
        f"    if view.hops > 2 and view.left and view.random.random() < 0.1:\n        {statement}\n"
        "    return swap_asap.policy(view)\n"
    )
