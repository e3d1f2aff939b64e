"""The copy of a policy that a host takes over goes on with the policy's logs."""

import gzip
from pathlib import Path

from workflow.own_policy import python


def test_no_plain_text_is_added_to_a_compressed_log():
    Path("mine.py").write_text(
        "import gzip\nLOG = gzip.open('log.gz', 'at')\ndef policy(): LOG.write('line\\n')"
    )
    python(
        "import mine, pickle\nfrom swapchain.plugins.copies import copy_for_successor\n"
        "pickle.loads(copy_for_successor(mine.policy, ['mine']))[0]()\nmine.LOG.close()"
    )
    assert gzip.decompress(Path("log.gz").read_bytes()) == b"line\n"
