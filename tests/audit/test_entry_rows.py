"""The parser of ledger entries, and its twin in Python."""

import importlib.util
from pathlib import Path

import msgspec
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from swapchain.audit import entry_rows
from swapchain.audit.rows import COPY
from swapchain.formats import entries as e

_spec = importlib.util.spec_from_file_location("twin", Path(entry_rows.__file__).with_name("_entries.py"))
_spec.loader.exec_module(twin := importlib.util.module_from_spec(_spec))

WHOLE, SMALL, REAL = st.integers(-(2**63), 2**63 - 1), st.integers(0, 3), st.floats(0, 1)
ENTRIES = st.one_of(
    st.builds(e.Epoch, WHOLE),
    st.builds(
        e.Request, WHOLE, st.text(max_size=300), WHOLE, st.booleans(), WHOLE, WHOLE, WHOLE, min_fidelity=REAL
    ),
    st.builds(e.Opened, WHOLE, WHOLE, SMALL, SMALL, st.booleans()),
    st.builds(e.Cancel, WHOLE, SMALL),
    st.builds(
        e.Delivered, WHOLE, WHOLE, SMALL, SMALL, REAL, st.tuples(SMALL, SMALL), st.tuples(SMALL, SMALL)
    ),
    st.builds(e.Void, WHOLE, WHOLE),
    st.builds(e.Ended, WHOLE, SMALL, SMALL),
)


def encoded(entries):
    return b"".join(map(msgspec.msgpack.encode, entries))


def rows_of(*entries):
    return entry_rows.entry_rows(encoded(entries), len(entries))


@given(st.lists(ENTRIES, max_size=6))
def test_rows_have_the_entries_fields_and_the_twins_agree(entries):
    rows, other = rows_of(*entries), np.zeros(len(entries), COPY)
    assert twin.parse(encoded(entries), entry_rows._slots(), other.view(np.uint8), len(entries))
    assert other.tobytes() == rows.tobytes()
    for entry, row in zip(entries, rows, strict=True):
        assert row["tag"] == entry.__struct_config__.tag
        for name, value in msgspec.structs.asdict(entry).items():
            if (column := entry_rows._RENAMED.get(name, name)) in COPY.names and not isinstance(value, str):
                assert np.array_equal(row[column], value)
    assert len(set(rows["digest"])) == len(set(map(repr, entries)))


def test_an_entry_is_the_same_with_its_defaults_left_out_or_a_real_number_written_whole():
    request = e.Request(7, "key", 0, True, 2, 900, 1)
    short = [e.REQUEST_TAG, *msgspec.structs.astuple(request)[:7]]
    rows = rows_of(request, short, [*short, False, 0])
    assert rows[0] == rows[1] == rows[2] and rows["letters"][0] == sum(1 << (ord(c) & 31) for c in "XYZ")


@pytest.mark.parametrize(
    "entry", [[9, 1], [e.VOID_TAG, 1], [e.VOID_TAG, 1, 2, 3], [e.VOID_TAG, "1", 2], [], 5]
)
def test_a_damaged_entry_is_refused(entry):
    with pytest.raises(msgspec.DecodeError):
        rows_of(entry)
    assert not twin.parse(encoded([entry]), entry_rows._slots(), np.zeros(COPY.itemsize, np.uint8), 1)


def test_entries_that_are_cut_short_are_refused():
    data = encoded(
        [e.Request(7, "key", 0, True, 2, 900, 1), e.Delivered(1 << 40, 7, 0, 0, 0.9, (1, 2), (0, 1))]
    )
    for length in range(len(data)):
        with pytest.raises(msgspec.DecodeError):
            entry_rows.entry_rows(data[:length], 2)
