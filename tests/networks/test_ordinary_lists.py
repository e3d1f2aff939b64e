"""Lists and maps with a detail that looks like a mistake, and is none."""

import re
import zipfile

import pytest
from openpyxl import Workbook
from rigs.fibres import (
    empty_folder,  # noqa: F401
    feature,
    imported,
    lengths,
    line,
    mapped,
)

from swapchain.errors import BadInput

ROWS = ["A,B,24", "B,C,41", "A,C,90"]
TRIANGLE = {"A B": 24, "B C": 41, "A C": 90}


def listed(header, before=("",) * 3, after=("",) * 3):
    return "\n".join([header, *map("".join, zip(before, ROWS, after, strict=True))])


@pytest.mark.parametrize("b", ["2.0", "002", "-", "n/a", "N/A", "?"])
def test_an_id_in_another_spelling_or_a_word_for_none_splits_no_place(b):
    text = listed("From,To,km,From ID,To ID", after=(",1,2", f",{b},3", ",1,3"))
    assert lengths(imported(text)[0]) == TRIANGLE


@pytest.mark.parametrize("a", ["A.", "\uff21"])
def test_a_full_stop_or_a_wide_letter_splits_no_place(a):
    assert lengths(imported(f"From,To,km\n{a},B,24\nB,C,41\nA,C,90\nA,D,5")[0]) == TRIANGLE | {"A D": 5}


@pytest.mark.parametrize("heading", ["Last mile length", "last_mile", "Length at 1550 nm (km)"])
def test_a_word_that_is_no_unit_here(heading):
    assert lengths(imported(listed(f"From,To,{heading}"), length=heading)[0]) == TRIANGLE


@pytest.mark.parametrize(
    "labels", [("#1,", "#2,", "spare,"), ("#1,", ",", "#3,"), ("#ff0000,", "blue,", "red,")]
)
def test_a_label_with_a_mark_is_no_comment(labels):
    assert lengths(imported(listed("Cable,From,To,km", labels))[0]) == TRIANGLE


@pytest.mark.parametrize("labels", [("1,", "2,", "#3,"), ("F1,", "F2,", "#F3,")])
def test_but_a_mark_before_a_label_like_the_others_is(labels):
    assert lengths(imported(listed("Cable,From,To,km", labels))[0]) == {"A B": 24, "B C": 41}


def test_an_operator_called_total():
    text = "Operator,From,To,km\nKPN,1,2,24\nTotal,2,3,41\nKPN,1,3,90\n"
    assert sorted(lengths(imported(text + "Total,3,3,155")[0]).values()) == [24, 41, 90]
    with pytest.raises(BadInput, match="row 5 may be a total or a fibre"):
        imported(text + "Total,3,4,155")


def test_a_point_that_is_given_twice():
    spots = {"A": (0, 0), "B": (0.2, 0), "C": (0.5, 0)}
    points = [feature("Point", spots[name], name=name) for name in "ABCB"]
    lines = [
        line(spots[a], spots[b], source=a, target=b, km=int(km)) for a, b, km in (r.split(",") for r in ROWS)
    ]
    assert sorted(lengths(mapped(*points, *lines)[0]).values()) == [24, 41, 90]


@pytest.mark.parametrize(
    ("usual", "odd"),
    [
        ("<fill><patternFill ?/></fill>", "<fill/>"),
        ('<family val="2" ?/>', '<family val="34"/>'),
        ('<color theme="1" ?/>', '<color rgb="000"/>'),
        (r"T\d\d:\d\d:\d\dZ", ""),
    ],
)
def test_a_workbook_with_looks_that_other_programs_write(usual, odd):
    book = Workbook()
    for row in [["From", "To", "km", "Success (%)"], *([*r.split(",")[:2], int(r[4:]), 0.9] for r in ROWS)]:
        book.active.append(row)
        book.active.cell(book.active.max_row, 4).number_format = "0.0%"
    book.save("plain.xlsx")
    with zipfile.ZipFile("plain.xlsx") as plain, zipfile.ZipFile("odd.xlsx", "w") as other:
        parts = {name: re.subn(usual, odd, plain.read(name).decode()) for name in plain.namelist()}
        for name, (text, _) in parts.items():
            other.writestr(name, text)
    assert any(count for _, count in parts.values())
    scenario = imported(None, "odd.xlsx")[0]
    assert lengths(scenario) == TRIANGLE and scenario.links == imported(None, "plain.xlsx")[0].links


@pytest.mark.parametrize("heading", ["Route (meter)", "Longueur (mètres)"])
def test_metres_in_other_spellings(heading):
    assert lengths(imported(f"From,To,{heading}\nA,B,9000", length=heading)[0]) == {"A B": 9}


def test_an_end_that_is_given_by_id_is_not_the_point_with_that_name():
    points = [feature("Point", (at, 0), id=f"p{at}", name=f"p{at + 1}") for at in range(3)]
    lines = [line((at, 0), (at + 1, 0), from_id=f"p{at}", to_id=f"p{at + 1}", km=120 + at) for at in range(2)]
    assert lengths(mapped(*points, *lines)[0]) == {"p1 p2": 120, "p2 p3": 121}


def test_but_a_column_of_that_name_does_not_beat_a_length():
    assert lengths(imported("From,To,Kilometer,length_km\nA,B,512,9")[0]) == {"A B": 9}


PLACED = "From,To,{},From lat,From lon,To lat,To lon\nA,B,{},50,8,50.1,8"


@pytest.mark.parametrize(("heading", "cell"), [("Length (kilometer)", 40), ("length_metre", 40_000)])
def test_a_length_in_any_spelling_of_its_unit_beats_the_straight_line(heading, cell):
    assert lengths(imported(PLACED.format(heading, cell))[0]) == {"A B": 40}


@pytest.mark.parametrize(
    "heading", ["Length (ft)", "Route length in km", "Cable distance", "Route km", "Fibre (km)"]
)
@pytest.mark.parametrize("delay", [False, True])
def test_a_length_that_is_not_understood_is_not_replaced_by_the_straight_line(heading, delay):
    with pytest.raises(BadInput, match=rf"--length \(there are {re.escape(heading)}\)"):
        imported(PLACED.format(heading + ",delay_ms" * delay, "40" + ",0.2" * delay))


@pytest.mark.parametrize(
    ("heading", "cell"), [("Wavelength", 1550), ("Length source", "survey"), ("cost", 3)]
)
def test_but_other_columns_leave_the_straight_line_alone(heading, cell):
    assert lengths(imported(PLACED.format(heading, cell))[0])["A B"] == pytest.approx(11.1, abs=0.1)


@pytest.mark.parametrize("heading", ["Longueur (mètre)", "Länge in Metern"])
def test_metres_in_another_language(heading):
    assert lengths(imported(f"From,To,{heading}\nA,B,2400", length=heading)[0]) == {"A B": 2.4}
