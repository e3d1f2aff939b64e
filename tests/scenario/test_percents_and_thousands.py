"""A share is the same whether its cell or its heading says percent, and a file's own numbers settle 2,400."""

from pathlib import Path

import pytest

import swapchain

LINKS = "a,b,delay_ab_ms,delay_ba_ms\nA,r,1,1\nr,B,1,1\n"


def loaded(folder, column="swap_error", cell="", trace="at_ms,src,dst\n1,A,B\n"):
    files = {
        "nodes": f"name,role,{column}\nA,endpoint\nr,relay,{cell}\nB,endpoint\n",
        "links": LINKS,
        "trace": trace,
    }
    for name, text in files.items():
        Path(folder, f"{name}.csv").write_text(text)
    keys = 'network.nodes = "nodes.csv"\nnetwork.links = "links.csv"\nload.trace = "trace.csv"\n'
    Path(folder, "scenario.toml").write_text(keys)
    return swapchain.load(folder)


@pytest.mark.parametrize("key", ["swap_error", "readout_error"])
@pytest.mark.parametrize(
    ("heading", "cell"),
    [
        ("{} (%)", "0.5"),
        ("{} [%]", "0.5%"),
        ("% {}", "0.5"),
        ("{}_pct", "0.5"),
        ("{} in %", "0.5"),
        ("{}", "0.5 %"),
    ],
)
def test_a_share_in_percent(tmp_path, key, heading, cell):
    assert loaded(tmp_path, heading.format(key), cell).nodes[2].hardware == ((key, 0.005),)


@pytest.mark.parametrize(
    ("heading", "cause"), [("fade_ms (%)", "is no share"), ("swap_error (\u2030)", "unknown column")]
)
def test_a_sign_in_a_heading_is_never_thrown_away(tmp_path, heading, cause):
    with pytest.raises(swapchain.BadInput, match=cause):
        loaded(tmp_path, heading, "0.5")


@pytest.mark.parametrize(
    ("rows", "first"),
    [
        ('10.5,A,B\n"2,400",A,B', 10.5),
        ('"1,250.25",A,B\n"2,400",A,B', 1250.25),
        ("10,5;A;B\n2.400;A;B", 10.5),
    ],
)
def test_thousands_are_read_where_the_file_shows_its_decimal_mark(tmp_path, rows, first):
    header = "at_ms;src;dst" if ";" in rows else "at_ms,src,dst"
    assert [row.at_ms for row in loaded(tmp_path, trace=f"{header}\n{rows}\n").arrivals] == [first, 2400]


@pytest.mark.parametrize("rows", ['"2,400",A,B', '10.5,A,B\n"10,5",A,B\n"2,400",A,B'])
def test_and_refused_where_it_does_not(tmp_path, rows):
    with pytest.raises(swapchain.BadInput, match="'2,400' has two readings"):
        loaded(tmp_path, trace=f"at_ms,src,dst\n{rows}\n")


def test_one_decimal_comma_among_commas_does_not_make_a_point_mark_thousands(tmp_path):
    with pytest.raises(swapchain.BadInput, match=r"'1\.125' has two readings"):
        loaded(tmp_path, trace='at_ms,src,dst,min_fidelity\n1.125,A,B,"0,8"\n')
