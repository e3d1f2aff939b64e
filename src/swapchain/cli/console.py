"""Where commands print text that may hold a user's names."""

from rich.console import Console


def plain_console(stderr: bool = False, soft_wrap: bool = False) -> Console:
    """It takes nothing in the text for a style or an emoji."""
    return Console(stderr=stderr, soft_wrap=soft_wrap, highlight=False, markup=False, emoji=False)
