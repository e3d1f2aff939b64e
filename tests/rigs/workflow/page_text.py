"""The words of a page, without a browser."""

import html
import re
from pathlib import Path

SHORT = {"duration_ms": 600, "warmup_ms": 200}


def words(page):
    text = re.sub(r"(?s)<(svg|style)\b.*?</\1>", "", Path(page).read_text())
    return " ".join(html.unescape(re.sub(r"<[^>]*>", " ", text)).split())
