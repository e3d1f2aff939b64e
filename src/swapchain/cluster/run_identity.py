"""The identity of a run on several machines, for folders from an earlier release, which stored none.

Their hosts may come back one by one, and some never, so each must arrive at the same by itself. The first half is of
the scenario, and keeps such a folder out of every run that has drawn its identity. A host takes the second half from
any other that has one. Otherwise that is of the key, which tells two clusters of one scenario apart.
"""

from typing import Final

from swapchain.cluster.config import HostConfig
from swapchain.cluster.net.tls import derive
from swapchain.cluster.run_dir import fingerprint
from swapchain.formats.folder import RunFolder

_HALF: Final = 8  # hexadecimal digits


def known_part(folder: RunFolder, config: HostConfig) -> str:
    """As much of the identity as this folder has."""
    if config.options.stay_up and folder.header().run_id is None:
        return fingerprint(config.scenario).hex()[:_HALF]
    return folder.run_id()


def may_be_one_run(ours: str, theirs: str) -> bool:
    return ours.startswith(theirs) or theirs.startswith(ours)


def completed(known: str, key: bytes) -> str:
    """For a host that has heard a member of every majority."""
    return known + derive(key, "identity").hex()[:_HALF] if len(known) == _HALF else known
