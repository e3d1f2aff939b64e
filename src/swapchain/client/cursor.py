"""A cursor that knows which history it counts in."""

from typing import Self


class Cursor(int):
    """An `int` that `connect` checks: it must be of that `run`, and its event must be about that `subject`.

    A program that keeps its cursors as plain numbers should keep these two as well, and make the `Cursor` again.
    """

    run: str
    subject: str

    def __new__(cls, number: int, run: str = "", subject: str = "") -> Self:
        cursor = super().__new__(cls, number)
        cursor.run, cursor.subject = run, subject
        return cursor
