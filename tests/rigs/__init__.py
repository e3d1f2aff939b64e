"""What tests share: drivers of real clusters, simulators, forged runs and planted bugs.

A test file imports from here, and never from another test file.
"""

from pathlib import Path

TESTS = Path(__file__).parents[1]
ROOT = TESTS.parent
