import signal
import subprocess
import sys
import time
from pathlib import Path

import psutil

PROGRAM = """
import signal, swapchain
signal.signal(signal.SIGINT, signal.default_int_handler)
swapchain.run_cluster("line8", {"duration_ms": 1e7}, out="lab", speed=0.1)
"""


def test_an_interrupted_run_cluster_stops_its_run_before_it_raises():
    with subprocess.Popen([sys.executable, "-c", PROGRAM], stderr=subprocess.PIPE, text=True) as program:
        while len(list(Path("lab/traces").glob("*.trace"))) < 9 and program.poll() is None:
            time.sleep(0.1)
        started = psutil.Process(program.pid).children(recursive=True)
        try:
            program.send_signal(signal.SIGINT)
            assert "KeyboardInterrupt" in program.communicate(timeout=300)[1]
            assert Path("lab/summary.json").exists()
        finally:
            for process in psutil.wait_procs(started, timeout=5)[1]:
                process.kill()
