"""A flipped bit in a run's saved tables never changes a figure in silence."""

import numpy as np

import swapchain
from swapchain.audit import columns


def flipped(contents, at):
    return contents[:at] + bytes([contents[at] ^ 16]) + contents[at + 1 :]


def test_a_table_that_the_traces_can_give_again_is_made_again(tmp_path):
    swapchain.simulate("line8", out=tmp_path)
    whole, file = swapchain.Run(tmp_path).requests, tmp_path / "results/requests-last.parquet"
    sound = file.read_bytes()
    for at in range(100, len(sound), len(sound) // 8):
        file.write_bytes(flipped(sound, at))
        assert swapchain.Run(tmp_path).requests.equals(whole)


def test_a_flip_in_any_byte_is_noticed_or_harmless(tmp_path):
    file, *_ = columns.write_part(tmp_path, "0-0", [np.ones(3, columns.KINDS["requests"]).tobytes()], [], [])
    sound, rows = file.read_bytes(), columns.scan([file], "requests").collect()
    assert columns.is_sound(file)
    for at in range(len(sound)):
        file.write_bytes(flipped(sound, at))
        assert not columns.is_sound(file) or columns.scan([file], "requests").collect().equals(rows)
