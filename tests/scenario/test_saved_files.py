"""Files as people save them give the same scenario as clean ones."""

import unicodedata

import pytest

from swapchain.scenario.load import load_scenario
from swapchain.scenario.numerals import Notation, read_number
from swapchain.scenario.rules import Unfit


def rows(change):
    return lambda text: "".join(f"{line}\n" for line in change(text.splitlines()))


def cells(change):
    return rows(lambda lines: [",".join(change(line.split(","))) for line in lines])


HABITS = {
    "byte-order mark": lambda text: "\ufeff" + text,
    "CRLF": lambda text: text.replace("\n", "\r\n"),
    "CR": lambda text: text.replace("\n", "\r"),
    "decomposed accents": lambda text: unicodedata.normalize("NFD", text),
    "semicolons and decimal commas": lambda text: text.replace(",", ";").replace(".", ","),
    "tabs": lambda text: text.replace(",", "\t"),
    "spaces": lambda text: text.replace(" ", "\u00a0").replace(",", " , "),
    "empty rows": lambda text: text.replace("\n", "\n,,\n\n"),
    "title": lambda text: "sep=,\nHalden links, 2027\n\n" + text,
    "comment": lambda text: text + "# checked, twice\n",
    "header in capitals": rows(lambda lines: [lines[0].upper().replace("_", " "), *lines[1:]]),
    "rows reversed": rows(lambda lines: [lines[0], *lines[:0:-1]]),
    "header repeated": rows(lambda lines: [*lines[:2], lines[0], *lines[2:]]),
    "row numbers": rows(lambda lines: [f"{at or ''},{line}" for at, line in enumerate(lines)]),
    "a column of notes": cells(lambda row: [*row, "notes"]),
    "columns reversed": cells(lambda row: row[::-1]),
    "all quoted": cells(lambda row: [f'"{cell}"' for cell in row]),
    "trailing commas": cells(lambda row: [*row, "", ""]),
}


@pytest.mark.parametrize("habit", HABITS)
@pytest.mark.parametrize("file", ["nodes.csv", "links.csv", "demand.csv", "requests.csv"])
def test_a_habit_changes_nothing(folder, edit, file, habit):
    clean = load_scenario(folder)
    edit(file, HABITS[habit])
    assert load_scenario(folder) == clean


def test_a_toml_file_saved_on_windows(folder, edit):
    clean = load_scenario(folder)
    edit("scenario.toml", lambda text: "\ufeff" + text.replace("\n", "\r\n"))
    assert load_scenario(folder) == clean


def test_a_link_may_be_written_from_either_end_and_in_any_letter_case(folder, edit):
    clean = load_scenario(folder)
    edit("links.csv", lambda text: text.replace("Zürich,r1,1.5,3,0.9", "R1,ZÜRICH,3,1.5,90%"))
    assert load_scenario(folder) == clean


@pytest.mark.parametrize(
    ("text", "decimal", "number"),
    [
        ("1,5", None, 1.5),
        ("0,125", None, 0.125),
        ("1.234", ".", 1.234),
        ("1,234", ",", 1.234),
        ("1,234.5", None, 1234.5),
        ("1.234,5", None, 1234.5),
        ("1 234", None, 1234),
        ("1,234,567", None, 1234567),
        ("\u22121,5E+03", None, -1500),
    ],
)
def test_numbers_with_one_reading(text, decimal, number):
    assert read_number(text, Notation(decimal)) == number


@pytest.mark.parametrize(
    ("text", "decimal"), [("1,234", None), ("1.234", None), ("1.234", ","), ("1,2,3", ",")]
)
def test_numbers_with_two_readings_or_none(text, decimal):
    with pytest.raises(Unfit):
        read_number(text, Notation(decimal))
