"""Opens pages in Chromium, and reads what they show."""

import csv
import re
import shutil
from pathlib import Path

import pytest
from playwright.sync_api import sync_playwright

QUIET = ["--disable-gpu", "--disable-quic", "--disable-background-networking", "--disable-component-update"]
PHONE, TABLET, DESKTOP = 360, 768, 1280
# Everything that a reader would call a flaw of the layout, in the parts of the page that are showing.
FLAWS = """() => {
  const flaws = [], box = element => element.getBoundingClientRect();
  if (document.documentElement.scrollWidth > innerWidth) flaws.push('the page scrolls sideways');
  for (const part of document.querySelectorAll('td, th, figure, .sideways'))
    if (part.scrollWidth > part.clientWidth + 1) flaws.push('too wide: ' + part.textContent.slice(0, 60));
  for (const svg of document.querySelectorAll('svg')) {
    const frame = box(svg), texts = frame.width ? [...svg.querySelectorAll('text')] : [];
    // A line's box is higher than its letters, so those of adjacent lines overlap a little.
    const scale = frame.width / svg.viewBox.baseVal.width, spare = 0.15 * 8 * scale, boxes = texts.map(box);
    texts.forEach((text, i) => {
      const a = boxes[i], pixels = parseFloat(getComputedStyle(text).fontSize) * scale;
      if (pixels < 10) flaws.push('too small: ' + text.textContent);
      if (Math.max(frame.left - a.left, a.right - frame.right, frame.top - a.top, a.bottom - frame.bottom) > spare)
        flaws.push('cut off: ' + text.textContent);
      boxes.slice(0, i).forEach((b, j) => {
        const across = Math.min(a.right, b.right) - Math.max(a.left, b.left);
        const down = Math.min(a.bottom, b.bottom) - Math.max(a.top, b.top);
        if (across > spare && down > spare) flaws.push(text.textContent + ' lies over ' + texts[j].textContent);
      });
    });
  }
  return flaws;
}"""


@pytest.fixture(scope="module")
def browser():
    """Closed after each module, since no other event loop can run in this thread while it is open."""
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=shutil.which("chromium"), args=QUIET)


def unfold(page):
    page.evaluate("document.querySelectorAll('details').forEach(part => part.open = true)")
    return page


def flaws(page):
    found = {}
    for width in (PHONE, TABLET, DESKTOP):
        unfold(page).set_viewport_size({"width": width, "height": 800})
        found[width] = page.evaluate(FLAWS)
    return {width: each for width, each in found.items() if each}


def cells(page, table):
    script = "rows => rows.map(row => [...row.cells].map(cell => cell.innerText.trim()))"
    return unfold(page).eval_on_selector_all(f"{table} tr:not(.headings)", script)


def drawn(page, figure):
    """All its text, without the spaces at which a name may have been wrapped."""
    return "".join(page.locator(f"{figure} text").all_text_contents()).replace(" ", "")


def downloaded(page, link):
    with page.expect_download() as download:
        link.click()
    text = Path(download.value.path()).read_text(encoding="utf-8")
    return download.value.suggested_filename, list(csv.DictReader(text.splitlines()))


def number(text):
    return float(re.match(r"[\d,.]+", text.removeprefix("at least "))[0].replace(",", ""))
