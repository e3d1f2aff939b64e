"""Makes the writes and syncs in one host's folder fail for a while, by a library that is preloaded into that host."""

import subprocess
from pathlib import Path


class FailingDisks:
    def __init__(self, folder: Path) -> None:
        self.library = folder / "failing_disk.so"
        source = Path(__file__).with_suffix(".c")
        subprocess.run(["cc", "-shared", "-fPIC", "-o", self.library, source, "-ldl"], check=True)

    def environment(self, host_folder: Path) -> dict[str, str]:
        return {
            "LD_PRELOAD": str(self.library),
            "WITNESS_FOLDER": f"{host_folder}/",
            "WITNESS_FAILING": str(self._flag(host_folder)),
        }

    def fail(self, host_folder: Path) -> None:
        self._flag(host_folder).touch()

    def heal(self, host_folder: Path) -> None:
        self._flag(host_folder).unlink(missing_ok=True)

    def _flag(self, host_folder: Path) -> Path:
        return self.library.with_name(f"{host_folder.name}.failing")
