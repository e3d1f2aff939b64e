"""A planted edit still applies after a rename, and never lands in a place that it may not mean."""

import pytest
from rigs.source_edits import replace_once


def test_an_edit_follows_a_rename_into_its_replacement():
    code = "if now < self.expires_at and not self.over:\n    self.open(now)\n"
    edited = replace_once(code, "now < self.expiry and", "now <= self.expiry + 1 and")
    assert edited == "if now <= self.expires_at + 1 and not self.over:\n    self.open(now)\n"


@pytest.mark.parametrize(
    ("snippet", "places"),
    [("now < ", 2), ("now < self.expiry", 2), ("now > self.closes", 0)],
    ids=["as written", "after a rename", "gone"],
)
def test_a_snippet_must_fit_exactly_one_place(snippet, places):
    with pytest.raises(AssertionError, match=f"fits {places} places"):
        replace_once("return now < self.opens or now < self.closes\n", snippet, "True")
