"""An outside request gets `leased` pairs only if it, or a scenario of nothing else, asks for them."""

import pytest


@pytest.mark.parametrize("kind", ["keep", "qubit"])
@pytest.mark.parametrize(
    ("commit", "served"), [("confirmed", ()), ("auto", (False,)), ("leased", (None, False))]
)
def test_on_a_route_too_long_for_a_confirm(make_lab, kind, commit, served):
    lab = make_lab(f"protocol.commit={commit}", scenario="skew12")
    client = lab.connect("west")
    for confirmed in (None, False, True):
        terms = {} if confirmed is None else {"confirmed": confirmed}
        for _ in range(2):  # a key that is sent again gets the same answer
            answer = client.call("submit", peer="east", key=str(confirmed), kind=kind, **terms)
            if confirmed in served:
                assert answer["type"] == "status"
            else:
                assert answer.get("reason") == "too_far" and "give up the first promise" in answer["message"]
    if served:
        assert client.nth("opened")["grade"] == "leased"
    lab.finish()
