"""Measures and wraps the text in figures, so that a name is shown whole and no label lies over another."""

import unicodedata
from collections.abc import Iterable
from functools import cache
from typing import Final

from matplotlib.font_manager import FontProperties, findfont, fontManager, get_font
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
        if line and character != " " and _ems(character, bold) and text_width(line + character, bold) > width:
            cut = max(line.rfind(mark) for mark in " -_/") + 1 or len(line)
            lines[-1:] = [line[:cut].rstrip(), line[cut:]]
        lines[-1] += character
    return "\n".join(lines)


def fonts_for(texts: Iterable[str]) -> tuple[list[str], set[str]]:
    """The installed fonts that have the characters which FONT lacks, and the characters that none has."""
    missing = {character for character in set("".join(texts)) if not _has(_font(False), character)}
    families: list[str] = []
    plain = (entry for entry in fontManager.ttflist if entry.style == "normal" and entry.weight == 400)
    for entry in sorted(plain, key=lambda entry: ("Sans" not in entry.name, len(entry.name), entry.name)):
        if missing and not entry.name.startswith("Last Resort"):  # which has a placeholder for everything
            try:
                font = FT2Font(entry.fname)
            except (OSError, RuntimeError):  # removed since Matplotlib listed it
                continue
            if found := {character for character in missing if _has(font, character)}:
                families.append(entry.name)
                missing -= found
    return families, missing


def _has(font: FT2Font, character: str) -> bool:
    return font.get_char_index(ord(character)) > 0


def _font(bold: bool) -> FT2Font:
    return get_font(findfont(FontProperties(family=[FONT], weight="bold" if bold else "normal")))


@cache
def _ems(character: str, bold: bool) -> float:
    if unicodedata.category(character) in ("Mn", "Me", "Cf"):
        return 0.0
    font = _font(bold)
    if not _has(font, character):
        return _UNKNOWN_EMS
    font.set_size(100, 72)
    return font.load_char(ord(character), LoadFlags.NO_HINTING).linearHoriAdvance / 65536 / 100
