"""A cursor that knows which history it counts in."""

from typing import Self


class Cursor(int):
    """An `int` that `connect` checks: it must be of that `run`, and its event must have that `history`.

    Without a history, the event must at least be about that `subject`. A program that keeps its cursors as plain
    numbers should keep their histories as well, and make the `Cursor` again.
    """

    run: str
    subject: str
    history: str

    def __new__(cls, number: int, run: str = "", subject: str = "", history: str = "") -> Self:
        cursor = super().__new__(cls, number)
        cursor.run, cursor.subject, cursor.history = run, subject, history
        return cursor
