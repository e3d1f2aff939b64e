"""The path of a page or figure that has been written, which a notebook shows in place of its name."""

from base64 import b64encode
from html import escape
from pathlib import Path, PosixPath
from typing import Final

from swapchain.files.presence import is_file

# In a frame, a page's style stays its own. Without that base, a link within it would lead to the notebook's address.
_BASE: Final = '<head>\n<base href="about:srcdoc">'
_FRAME_STYLE: Final = (
    "width: 100%; height: 640px; box-sizing: border-box; border: 1px solid #dfe3e8; resize: vertical"
)


class Written(PosixPath):
    """A notebook gets the file's content, since its browser may be on another machine."""

    _owner: object

    @classmethod
    def at(cls, path: Path, owner: object = None) -> "Written":
        """It keeps the `owner` of a temporary folder alive, as in `simulate().report()`."""
        written = cls(path)
        written._owner = owner
        return written

    def __reduce__(self) -> tuple[type[Path], tuple[str]]:
        return Path, (str(self),)

    def _repr_mimebundle_(self, **_: object) -> dict[str, str]:
        # A path that is derived from this one, such as its parent, has its class too.
        if not hasattr(self, "_owner") or not is_file(self):
            return {}
        match self.suffix.lower():
            case ".pdf":
                return {}
            case ".png":
                return {"image/png": b64encode(self.read_bytes()).decode()}
            case ".svg":
                return {"image/svg+xml": self.read_text(encoding="utf-8")}
        page = self.read_text(encoding="utf-8").replace("<head>", _BASE, 1)
        return {
            "text/html": f'<iframe srcdoc="{escape(page)}" title="{escape(self.name)}" style="{_FRAME_STYLE}"></iframe>'
        }
