"""`--metrics`: what Prometheus and a browser get from a running cluster."""

import json
import os
import re
import signal
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from urllib.error import HTTPError
from urllib.request import ProxyHandler, build_opener

import pytest
from playwright.sync_api import expect
from prometheus_client.parser import text_string_to_metric_families
from rigs.cluster.fleet import Fleet, lose
from rigs.cluster.rig import FOREVER, HANG_TIMEOUT, until
from rigs.cluster.takeovers import UP, all_run
from rigs.workflow.chromium import browser  # noqa: F401

import swapchain
from swapchain.formats.entries import OUTCOMES
from swapchain.monitor.page import live_page
from swapchain.report.page_writer import rendered
from swapchain.runtime import tally

RULES = Path(__file__).parents[2] / "examples" / "alerts.yml"
NAME = "<img src=x onerror=alert(1)> 'é\" \\"


def fetch(url, data=None):
    return build_opener(ProxyHandler({})).open(url, data, HANG_TIMEOUT).read().decode()


def when_served(url):
    def attempt():
        with suppress(OSError):
            return fetch(url)

    return until(attempt, f"{url} answers")


def total(url, name, **labels):
    samples = (
        s for family in text_string_to_metric_families(when_served(url + "metrics")) for s in family.samples
    )
    return sum(
        s.value for s in samples if s.name == f"swapchain_{name}" and labels.items() <= s.labels.items()
    )


def watch(rig, *arguments, address="0"):
    return re.search(r"http://\S+", rig.do("up", *arguments, "--out", rig.out, "--metrics", address))[0]


def test_the_tally_has_room_for_every_outcome_and_reason():
    assert (
        tally.BY_OUTCOME + len(OUTCOMES) <= tally.BY_WAIT
        and tally.BY_REFUSAL + len(tally.REFUSALS) <= tally._OWN_PAIRS
    )


@pytest.mark.needs("promtool")
def test_the_counters_are_what_the_audit_finds(rig):
    (rig.path / "asks.csv").write_text("at_ms,src,dst,min_fidelity\n5,aspen,fern,0.9999\n")
    kill = '{{at_ms={}, do="kill", nodes=["aspen", "beech"], for_ms=20}}'
    kills = ", ".join(map(kill.format, range(200, 6000, 600)))
    settings = "duration_ms=6000", f"fault=[{kills}]", "load.trace=asks.csv"
    url = watch(rig, "demo", "--speed", "auto", *(f"--set={each}" for each in settings))
    until(lambda: total(url, "simulated_time_seconds") > 20, "every deadline has passed")
    delivered, refused = total(url, "requests_total", outcome="delivered"), total(url, "refusals_total")
    pairs, voids, waited = (
        total(url, name) for name in ("pairs_total", "void_pairs_total", "wait_seconds_sum")
    )
    assert total(url, "delivered_requests") == delivered
    quick = total(url, "wait_seconds_bucket", le="0.128")
    subprocess.run(["promtool", "check", "metrics"], input=fetch(url + "metrics"), text=True, check=True)
    rig.do("down", rig.out)
    rig.expect_no_processes()
    run = swapchain.Run(rig.out)
    outcomes, verdicts = run.requests["outcome"].to_list(), run.pairs["status"].to_list()
    assert (delivered, refused) == (outcomes.count("delivered"), outcomes.count("refused"))
    assert voids == verdicts.count("void") and min(delivered, refused, voids) > 0
    assert (
        0.9 < pairs / verdicts.count("delivered") <= 1
    )  # a restarted site does not announce those that it missed
    waits = run.requests.filter(run.requests["outcome"] != "refused")["wait_ms"]
    assert (1000 * waited, quick) == pytest.approx((waits.sum(), (waits <= 128).sum()), rel=0.01)


def test_a_port_that_is_taken_or_wrong_starts_nothing(rig):
    with socket.create_server(("127.0.0.1", 0)) as taken:
        for address, message in (
            (taken.getsockname()[1], "Address already in use"),
            ("here", "ADDRESS:PORT"),
        ):
            for command in ("run", "up"):
                assert message in rig.do(command, "--out", rig.out, "--metrics", address, status=2)
    rig.expect_no_processes()
    assert not list(rig.out.glob("*"))


def test_it_only_reads_outlasts_a_crash_and_gives_way_to_the_next_start(rig):
    url = watch(rig, *FOREVER)
    for path, data, code in (("key", None, 404), ("../key", None, 404), ("metrics", b"x", 405)):
        with pytest.raises(HTTPError) as error:
            fetch(url + path, data)
        assert error.value.code == code
        error.value.close()
    for pid in rig.processes():
        with suppress(OSError):
            if b"swapchain.monitor" not in Path(f"/proc/{pid}/cmdline").read_bytes():
                os.kill(pid, signal.SIGKILL)
    until(
        lambda: total(url, "machine_phase", phase="silent") == 1 and len(rig.processes()) == 1, "it is silent"
    )
    for _ in ("after the crash", "while it is up"):
        assert watch(rig, address=url.split("/")[2]) == url
        until(lambda: total(url, "machine_up") == 1, "it is up")
    with socket.create_server(("127.0.0.1", 0)) as taken:
        rig.do("up", "--out", rig.out, "--metrics", taken.getsockname()[1], status=2)
    assert "swapchain_machine_up" in fetch(url + "metrics")
    rig.do("down", rig.out, "--now", status=None)
    rig.expect_no_processes()


@pytest.mark.needs("chromium")
@pytest.mark.parametrize("width", [390, 1200])
def test_the_page_follows_a_run_and_its_faults(rig, browser, width):  # noqa: F811
    cell = '"' + NAME.replace('"', '""') + '"'
    (rig.path / "n.csv").write_text(f"name,role\nwest,endpoint\neast,endpoint\n{cell},relay\nspare,relay\n")
    links = "".join(f"{site},{relay},1,1\n" for site in ("west", "east") for relay in (cell, "spare"))
    (rig.path / "l.csv").write_text("a,b,delay_ab_ms,delay_ba_ms\n" + links)
    (rig.path / "d.csv").write_text("src,dst,clients\nwest,east,4\n")
    (rig.path / "net.toml").write_text(
        f'name = {json.dumps(NAME)}\nnetwork = {{nodes = "n.csv", links = "l.csv"}}\nload.demand = "d.csv"'
    )
    run = rig.start("run", "net.toml", "--out", rig.out, "--metrics", "0", "--speed", "0.5", *FOREVER)
    url = re.search(r"http://\S+", run.stdout.readline())[0]
    rig.deliver()
    page, trouble, patient = (
        browser.new_page(viewport={"width": width, "height": 900}),
        [],
        1000 * HANG_TIMEOUT,
    )
    page.on("pageerror", trouble.append)
    page.on("dialog", trouble.append)
    page.on("request", lambda request: request.url.startswith(url) or trouble.append(request.url))
    page.goto(url, timeout=patient)
    for figure in ("#rate-0", "#wait-0", "#wait-1"):
        expect(page.locator(figure)).to_have_text(re.compile("^[1-9]"), timeout=patient)
    rig.do("fault", rig.out, "kill", NAME)
    rig.do("fault", rig.out, "cut", "west", "spare")
    shown = page.locator("#map svg:visible")
    expect(shown.locator(".cut")).to_have_count(1, timeout=patient)
    dead = shown.locator("a", has_text=f"{NAME}: down").locator("use, path")
    expect(dead).to_have_css("fill", "rgb(34, 40, 47)", timeout=patient)
    expect(page.locator("#status")).to_contain_text(f"{NAME} is down")
    expect(page.locator("#rate-0")).to_have_text("0", timeout=patient)
    assert page.inner_text("h1") == NAME and total(url, "node_state", node=NAME, state="down") == 1
    assert page.evaluate("document.documentElement.scrollWidth") <= width
    rig.do("down", rig.out, "--now", status=None)
    rig.finish(run, None)
    rig.expect_no_processes()
    expect(page.locator("#phase")).to_contain_text("does not answer", timeout=patient)
    assert not trouble
    page.close()


@pytest.mark.needs("chromium")
def test_a_page_that_is_left_open_does_not_mix_two_clusters(browser):  # noqa: F811
    def serve(route):
        asked = route.request.url.rpartition("/")[2]
        if asked == "state":
            route.fulfill(json={"lines": [f"{serving[0]} runs"], "server": serving[0]})
        else:
            route.fulfill(body=rendered(asked) if asked else pages[serving[0]], content_type=types[asked])

    types, serving = {"": "text/html", "live.js": "text/javascript"}, ["line8"]
    pages = {name: live_page(swapchain.load(name), name) for name in ("line8", "demo")}
    (page := browser.new_page()).route("**/*", serve)
    page.goto("http://127.0.0.1/", timeout=1000 * HANG_TIMEOUT)
    for serving[0] in pages:
        expect(page.locator("#phase")).to_have_text(f"{serving[0]} runs", timeout=1000 * HANG_TIMEOUT)
        assert page.inner_text("h1") == serving[0]
    page.close()


@pytest.mark.needs("chromium")
def test_the_page_shows_no_old_figure_as_live(browser):  # noqa: F811
    def serve(route):
        asked = route.request.url.rpartition("/")[2]
        if asked != "state":
            route.fulfill(body=rendered(asked) if asked else html, content_type=types[asked])
        elif cluster["answers"]:
            cluster["time_s"] += cluster["step_s"]
            waits = [0] * 21
            waits[3] = delivered = 100 * cluster["time_s"]
            sites = [["west", delivered, 0.007 * delivered, *waits]]
            state = {"lines": ["runs"], "nodes": [], "cut": [], "sites": sites, "longest_open_s": 12.5}
            route.fulfill(json=state | {"time_s": cluster["time_s"], "age_s": cluster["age_s"]})

    def expect_figures(*texts):
        expect(page.locator(".latest")).to_have_text(list(texts), timeout=1000 * HANG_TIMEOUT)

    types, html = {"": "text/html", "live.js": "text/javascript"}, live_page(swapchain.load("line8"), "one")
    cluster = {"answers": True, "time_s": 0, "step_s": 1, "age_s": 0}
    (page := browser.new_page()).route("**/*", serve)
    page.clock.install()
    page.goto("http://127.0.0.1/", timeout=1000 * HANG_TIMEOUT)
    for cluster["step_s"] in (1, 0, 1):
        expect_figures(*("100", "7", "8", "12,500") if cluster["step_s"] else "\N{EN DASH}" * 4)
    expect(page.locator("#still")).to_be_hidden()
    for cluster["age_s"] in (5, 0):  # as when a silent machine was waited for
        expect_figures(*["unknown"] * 4 if cluster["age_s"] else ("100", "7", "8", "12,500"))
    cluster["answers"] = False
    page.clock.run_for(4000)
    expect_figures(*["unknown"] * 4)
    assert "out of date" in page.inner_text("#phase")  # and not yet that the request has timed out
    page.close()


def test_a_request_that_still_waits_shows_in_the_metrics(lab):
    lab.up()
    url = re.search(r"http://\S+", lab.do("up", "--out", lab.out, "--metrics", "0"))[0]
    when_served(url)
    lab.ask()
    lab.do("fault", lab.out, "kill", "b")
    with lab.site("a") as site, ThreadPoolExecutor() as pool:
        answer = pool.submit(site.submit, "b", kind="measure", deadline_ms=1e6)
        until(lambda: total(url, "longest_open_wait_seconds", site="a") > 1, "its wait shows")
        lab.do("fault", lab.out, "heal")
        assert list(site.follow(answer.result()))[-1].outcome == "delivered"
    until(lambda: total(url, "longest_open_wait_seconds") == 0, "no request is open")


@pytest.mark.needs("promtool")
def test_each_alert_fires_only_for_its_trouble():
    subprocess.run(["promtool", "test", "rules", Path(__file__).with_name("alerts_test.yml")], check=True)


@pytest.mark.needs("prometheus")
def test_prometheus_raises_the_alarm_for_a_lost_machine(rig):
    fleet = Fleet(rig)
    for rank, address in enumerate(fleet.addresses):
        fleet.start(rank, *UP, "--metrics", f"{address}:9400")
    all_run(fleet)
    own, url = f"{fleet.addresses[0]}:9401", f"http://{fleet.addresses[0]}:9400/"
    served = set(re.findall(r"^swapchain_\w+", when_served(url + "metrics"), re.MULTILINE))
    assert set(re.findall(r"swapchain_\w+", RULES.read_text())) <= served
    config = {
        "global": {"scrape_interval": "6s", "evaluation_interval": "1s"},
        "rule_files": [str(RULES)],
        "scrape_configs": [{"job_name": "swapchain", "static_configs": [{"targets": [url.split("/")[2]]}]}],
    }
    (rig.path / "prometheus.yml").write_text(json.dumps(config))
    with subprocess.Popen(
        [
            "prometheus",
            "--config.file=prometheus.yml",
            "--storage.tsdb.path=data",
            f"--web.listen-address={own}",
        ],
        cwd=rig.path,
    ) as prometheus:

        def silent():
            alerts = json.loads(when_served(f"http://{own}/api/v1/alerts"))["data"]["alerts"]
            firing = [alert["labels"] for alert in alerts if alert["state"] == "firing"]
            return [labels["machine"] for labels in firing if labels["alertname"] == "SwapchainMachineSilent"]

        try:
            lose(fleet, 2, "whole", None)
            until(lambda: silent() == [f"{fleet.addresses[2]}:7400"], "the alert fires")
        finally:
            prometheus.kill()
    until(lambda: total(url, "node_state", state="up") == total(url, "nodes"), "the others have taken over")
