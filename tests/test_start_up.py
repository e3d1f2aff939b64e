"""The command starts anew, and starts a host, before it loads its modules."""

import subprocess
import sys


def test_the_entry_point_loads_no_library():
    code = "import sys, swapchain.__main__; print(*{'typer', 'msgspec', 'logging'} & set(sys.modules))"
    assert subprocess.check_output([sys.executable, "-c", code], text=True).strip() == ""
