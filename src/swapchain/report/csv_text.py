"""A table as a CSV file in which text stays text."""

import polars as pl


def as_csv(table: pl.DataFrame) -> bytes:
    """A spreadsheet would run a cell that starts with = or the like as a formula, so it gets an apostrophe."""
    return (
        table.with_columns(pl.col(pl.String).str.replace(r"^(\s*[=+\-@]|[\t\r])", "'$1")).write_csv().encode()
    )
