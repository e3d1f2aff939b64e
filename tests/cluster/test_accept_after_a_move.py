"""A site's copies show that its disk has lost nothing, so after a move it still knows who has never asked."""

from rigs.cluster.takeovers import attach, bring_up, endless


def test_accept_goes_on_without_a_dead_site_that_has_never_asked(rig):
    fleet, nodes, site, peer, leaving, staying = bring_up(rig, 3, "--take-over-after", "1000")
    home = fleet.folder(staying)
    dead = next(name for name, node in nodes.items() if node["endpoint"] and name not in (site, peer))
    with attach(home, peer) as asking:
        request = endless(asking, site)
        asking.cancel(request)
    rig.do("fault", home, "kill", dead)
    rig.wait_for(lambda status: status["nodes"][dead]["state"] == "down", "the site is dead", home)
    rig.do("drain", home, leaving)
    with attach(home, site) as moved:
        assert moved.accept().request == request.request
