"""The audit's tables, kept in the run folder, so that looking at a run does not audit it each time.

They are used only while every file that the audit read still has its size and time of change.
"""

import hashlib
from contextlib import suppress
from typing import Final
from zipfile import BadZipFile

import msgspec
import numpy as np

from swapchain import __version__
from swapchain.audit.check import Tables, audit_tables
from swapchain.audit.rows import PAIR, REQUEST
from swapchain.audit.summary import Summary
from swapchain.formats.folder import RunFolder
from swapchain.storage.write_log import lap_file

FILE: Final = "tables.npz"
_EVIDENCE: Final = ("run.json", "scenario.json", "engine.json", "faults/*", "audit/**/*")


def tables_of(folder: RunFolder) -> Tables:
    with (
        suppress(OSError, EOFError, ValueError, KeyError, BadZipFile, msgspec.DecodeError),
        np.load(folder.path / FILE) as saved,
    ):
        if saved["evidence"] == _fingerprint(folder):
            summary = msgspec.json.decode(saved["summary"].tobytes(), type=Summary)
            return Tables(summary, saved["requests"], saved["pairs"], saved["busy"])
    return audit_and_save(folder)


def audit_and_save(folder: RunFolder) -> Tables:
    before = _fingerprint(folder)
    tables = audit_tables(folder)
    summary = np.frombuffer(msgspec.json.encode(tables.summary), np.uint8)
    # A live cluster writes its traces through memory maps, which may change neither size nor time.
    if folder.facts():
        with suppress(OSError):  # a folder that is read-only or full is audited each time
            np.savez(
                folder.path / FILE,
                evidence=before,
                summary=summary,
                requests=tables.requests,
                pairs=tables.pairs,
                busy=tables.busy,
            )
    return tables


def _fingerprint(folder: RunFolder) -> str:
    digest = hashlib.sha256(f"{__version__} {REQUEST} {PAIR}".encode())
    files = sorted(file for pattern in _EVIDENCE for file in folder.path.glob(pattern))
    for number, node in enumerate(folder.scenario().nodes):
        files.append(folder.trace(number))
        if node.endpoint:  # SQLite may keep a log beside a disk
            files += [disk := folder.disk(number), disk.with_name(f"{disk.name}-wal")]
            files += [lap_file(disk.parent, 0), lap_file(disk.parent, 1)]
    for file in files:
        with suppress(FileNotFoundError):
            status = file.stat()
            digest.update(f"{file.name} {status.st_size} {status.st_mtime_ns}\n".encode())
    return digest.hexdigest()
