"""A signal's handler runs to its end, wherever in a policy's call the signal comes."""

from workflow.own_policy import python

# Each signal is sent only once the last has been handled, so one that is lost ends the series.
SERIES = """
import signal, time
from swapchain.plugins.reads import following_names

handled = []
signal.signal(signal.SIGALRM, lambda *_: handled.append(None))
for sent in range(1, 3001):
    signal.setitimer(signal.ITIMER_REAL, 0.0001)
    while signal.getitimer(signal.ITIMER_REAL)[0]:
        following_names(int)
    give_up_at = time.monotonic() + 60
    while len(handled) < sent:
        assert time.monotonic() < give_up_at, f"signal {sent} was lost"
print(len(handled))
"""


def test_no_signal_is_lost_as_a_native_policys_call_begins():
    assert python(SERIES) == "3000\n"
