"""Measures and wraps the text in figures, so that a name is shown whole and no label lies over another."""

import unicodedata
from collections.abc import Iterable
from contextlib import suppress
from functools import cache
from itertools import product
from typing import Final

from matplotlib.font_manager import FontProperties, findfont, findSystemFonts, fontManager, get_font
from matplotlib.ft2font import FT2Font, LoadFlags

FONT: Final = "DejaVu Sans"  # comes with Matplotlib
POINTS: Final = 8.0
LINE: Final = 1.25 * POINTS
_UNKNOWN_EMS: Final = 1.15  # a character that FONT lacks; no other font draws it wider


def text_width(text: str, bold: bool = False) -> float:
    """Of its longest line, in points."""
    return POINTS * max(sum(_ems(character, bold) for character in line) for line in text.split("\n"))


def text_height(text: str) -> float:
    return LINE * (text.count("\n") + 1)


def wrapped(text: str, width: float, bold: bool = False) -> str:
    """Broken after a space or a hyphen if there is one, and else anywhere, since some scripts have neither."""
    lines = [""]
    for character in text:
        line = lines[-1]
        if (
            line
            and character not in " ,.;:)"
            and _ems(character, bold)
            and text_width(line + character, bold) > width
        ):
            cut = max(line.rfind(mark) for mark in " -_/") + 1 or len(line)
            lines[-1:] = [line[:cut].rstrip(), line[cut:]]
        lines[-1] += character
    return "\n".join(lines)


def fonts_for(texts: Iterable[str]) -> tuple[list[str], set[str]]:
    """The installed fonts that have the characters which FONT lacks, and the characters that none has."""
    wanted = set(product("".join(texts), (False, True)))  # in plain and in bold
    missing = wanted - _covered(FONT, wanted)
    if not missing:
        return [], set()
    # Matplotlib lists the fonts only once, when it is first used.
    for path in sorted(set(findSystemFonts()) - {entry.fname for entry in fontManager.ttflist}):
        with suppress(OSError, RuntimeError):
            fontManager.addfont(path)
    # The last resort has a placeholder for every character.
    installed = {entry.name for entry in fontManager.ttflist if not entry.name.startswith("Last Resort")}
    families: list[str] = []
    for family in sorted(installed, key=lambda name: ("Sans" not in name, len(name), name)):
        with suppress(OSError, RuntimeError, ValueError):  # a font that cannot be read
            if missing and (found := _covered(family, missing)):
                families.append(family)
                missing -= found
    return families, {character for character, _ in missing}


def _covered(family: str, wanted: set[tuple[str, bool]]) -> set[tuple[str, bool]]:
    fonts = {bold: _font(family, bold) for bold in (False, True)}
    return {(character, bold) for character, bold in wanted if fonts[bold].get_char_index(ord(character))}


def _font(family: str, bold: bool) -> FT2Font:
    return get_font(findfont(FontProperties(family=[family], weight="bold" if bold else "normal")))


@cache
def _ems(character: str, bold: bool) -> float:
    if unicodedata.category(character) in ("Mn", "Me", "Cf"):
        return 0.0
    font = _font(FONT, bold)
    if not font.get_char_index(ord(character)):
        return _UNKNOWN_EMS
    font.set_size(100, 72)
    return font.load_char(ord(character), LoadFlags.NO_HINTING).linearHoriAdvance / 65536 / 100
