"""Ways to give the calling thread a core sooner."""

import os
import sys


def prompt() -> None:
    if "XSW" in os.environ:
        sys.setswitchinterval(0.0001)
    if "XRT" in os.environ:
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
