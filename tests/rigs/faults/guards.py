"""The errors that a test is expected to raise when a guard has been removed."""

from rigs.planted import guard

ILLEGAL = "swapchain.*IllegalMove"  # the table of states stands behind the guard


def seen(transcript, *edit, **how):
    """The name of an agreement's transcript ends in `-chain` or `-circuit`."""
    test = "test_agreement" if "-" in transcript else "test_transcript"
    return guard(f"faults/test_transcripts.py::{test}[{transcript}]", *edit, **how)
