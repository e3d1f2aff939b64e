"""Releases before 0.3.0 gave a run no identity. Its council draws one, of which the first half is the scenario's.

A folder that comes back only later has that half, which lets it in, and keeps it out of every run that is new.
"""

from typing import Final

from swapchain.formats.folder import RunFolder

_HALF: Final = 8  # hexadecimal digits


def known_part(folder: RunFolder) -> str:
    run_id = folder.header().run_id
    return folder.scenario().digest().hex()[:_HALF] if run_id is None else run_id
