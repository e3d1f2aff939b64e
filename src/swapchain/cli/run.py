"""`swapchain run`, `up` and `host`: the commands that start real processes."""

from contextlib import suppress
from importlib import import_module
from pathlib import Path
from time import monotonic
from typing import TYPE_CHECKING, Annotated, NoReturn

import typer

from swapchain.cli.cluster_options import (
    SPEED_FOR_CLIENTS,
    AddressOption,
    HostsOption,
    JoinOption,
    ListenOption,
    MetricsOption,
    SpeedOption,
    SshOption,
    TakeOverOption,
    WaitOption,
    ZoneOption,
    read_listen,
    read_speed,
    read_take_over,
)
from swapchain.cli.options import (
    CheckpointOption,
    DropTracesOption,
    OutOption,
    ResumeOption,
    ScenarioArgument,
    SetOption,
    only_resume,
    out_folder,
)
from swapchain.cluster.host_command import early_host
from swapchain.errors import BadInput, RunFailed
from swapchain.files.presence import exists, matching

if TYPE_CHECKING:
    from swapchain.cluster.config import HostConfig, Machine, RunOptions
    from swapchain.cluster.control.client import ControlClient
    from swapchain.formats.scenario_model import Commit, Scenario
    from swapchain.monitor.start import Monitor

UpSpeedOption = Annotated[
    str | None,
    typer.Option(
        "--speed",
        metavar="X",
        help=f"Simulated seconds per wall second, or auto. Default for a cluster that stays up: "
        f"{SPEED_FOR_CLIENTS}, which gives clients time to use a pair, or less if the machines cannot hold that.",
        show_default=False,
    ),
]


def run(
    source: ScenarioArgument = None,
    out: OutOption = None,
    overrides: SetOption = None,
    speed: SpeedOption = "auto",
    hosts: HostsOption = None,
    ssh: SshOption = "ssh",
    wait: WaitOption = 60,
    drop_traces: DropTracesOption = None,
    resume: ResumeOption = None,
    checkpoint_s: CheckpointOption = None,
    metrics: MetricsOption = None,
) -> None:
    """Run a scenario with one real process for each node, and audit it."""
    started = monotonic()
    with early_host(hosts is None and resume is None) as early:
        from concurrent.futures import ThreadPoolExecutor

        from swapchain.cli.progress import ProgressLine
        from swapchain.cluster.config import HostConfig
        from swapchain.cluster.launcher import Launcher
        from swapchain.cluster.run_dir import is_used, new_key, read_cluster_info
        from swapchain.formats.folder import RunFolder
        from swapchain.scenario.load import load_scenario

        machines = _machines(hosts)
        options = _options(speed, False, drop_traces, checkpoint_s)
        if resume is None:
            scenario, resume_at = load_scenario(source, overrides or ()), None
            path = out_folder(out, scenario.name)
            if is_used(path):
                raise BadInput(f"{path}: holds another run, and is never overwritten; choose another --out")
        else:
            only_resume(source, out, overrides)
            if not machines and is_used(resume) and (before := read_cluster_info(resume)).rank is None:
                machines = before.machines
            path, scenario = resume, _scenario_to_resume(resume)
            _audit_if_finished(resume, on_hosts=True)
            resume_at = _where_to_resume(resume, bool(machines))
        config = HostConfig(
            str(path), _sealed(scenario), options, new_key(), machines, join_timeout=wait, resume_at=resume_at
        )
        _serve(_monitor(metrics, path))
    launcher = Launcher(config, ssh, started)
    launcher.start(range(len(machines) or 1), early)
    with ThreadPoolExecutor(1) as pool, ProgressLine(scenario.duration_ms, path) as line:
        loaded = pool.submit(import_module, "swapchain.cli.summary")  # with NumPy, while the nodes start
        ending = launcher.until_finished(line.show_hosts)
    loaded.result()
    from swapchain.cli.summary import say_how_to_resume

    try:
        conclude(path, bytes(ending.summary), None if ending.earlier else started)
    finally:
        say_how_to_resume(RunFolder(path))


def up(
    source: ScenarioArgument = None,
    out: Annotated[
        Path | None,
        typer.Option(
            "--out",
            metavar="DIR",
            help="A new folder, or one to resume. Default: runs/NAME-N.",
            show_default=False,
        ),
    ] = None,
    overrides: SetOption = None,
    speed: UpSpeedOption = None,
    hosts: HostsOption = None,
    ssh: SshOption = "ssh",
    wait: WaitOption = 60,
    drop_traces: DropTracesOption = None,
    take_over_after: TakeOverOption = None,
    metrics: MetricsOption = None,
    listen: ListenOption = None,
) -> None:
    """Start a cluster and leave it up for outside clients, or bring a used folder's cluster up again."""
    started = monotonic()
    from msgspec.structs import replace

    from swapchain.cli.progress import ProgressLine
    from swapchain.cluster import listening
    from swapchain.cluster.config import HostConfig
    from swapchain.cluster.control.tunnel import start_tunnel
    from swapchain.cluster.inspection import inspect_folder
    from swapchain.cluster.launcher import Launcher, gather_finished_run
    from swapchain.cluster.roster import members, merged
    from swapchain.cluster.run_dir import is_used, new_key, read_cluster_info
    from swapchain.formats.folder import RunFolder
    from swapchain.formats.hosts_folders import host_folders
    from swapchain.scenario.load import load_scenario
    from swapchain.sealing import unsealed

    if out is not None:
        inspect_folder(out)
    before = read_cluster_info(out) if out is not None and is_used(out) else None
    if out is not None and not before and host_folders(out):
        raise BadInput(
            f"{out}: holds a cluster whose hosts were started one by one, and is never overwritten; "
            "give each machine its `swapchain host` command again, or choose another --out"
        )
    commit = None if out is None else _earlier_default(out)
    scenario = load_scenario(out if before and source is None else source, overrides or (), commit)
    path, machines = out_folder(out, scenario.name), _machines(hosts)
    if before and not machines and not before.alone:
        machines = before.machines
    elif before:
        machines = merged(machines, before.machines)
    last = before.options if before and before.options.stay_up else None
    options = _options(speed, True, drop_traces, None, take_over_after, last)
    config = HostConfig(str(path), scenario, options, new_key(), machines, 0, wait)
    as_before = listen is None and before is not None and before.is_written_in(path)
    config.listen = listening.read_last(path) if as_before else read_listen(listen)
    if config.listen:
        listening.check_for_all(config.listen, machines)
    ranks, some_run = set(members(machines) or [0]), False
    if before and before.machines and before.is_of(path) and (up := _answering(path, before.alone)):
        if not before.options.stay_up:
            raise BadInput(f"{path}: is in use by a run that is still going")
        ranks, config.options = ranks - {*up.answered}, up.options()  # those join the others
        some_run = before.rank is None and any(its.phase == "running" for its in up.fetch_statuses().values())
        if some_run:  # the tunnel and the metrics would take an earlier start's summary for the end
            (path / "summary.json").unlink(missing_ok=True)
        if not ranks:
            if before.rank is None:
                start_tunnel(path)  # unless it is there still
            if metrics:
                return _serve(_monitor(metrics, path), outlasting=True)
            raise BadInput(f"{path}: its cluster is up already")
    monitor = _monitor(metrics, path)
    if kept := RunFolder(path).seals():  # this is only an offer, which a cluster that is at work turns down
        scenario = (
            replace(scenario, seals=kept) if len(ranks) < len(members(machines)) else unsealed(scenario)
        )
    config.scenario = _sealed(scenario)
    if before and before.rank is None:
        for rank in sorted(ranks):  # where their folders can be seen, no host starts if one would refuse
            inspect_folder(path / f"host-{rank}")
        gather_finished_run(config, ssh)
    launcher = Launcher(config, ssh, started)
    launcher.start(sorted(ranks))
    with ProgressLine(scenario.duration_ms) as line:
        launcher.until_running(line.show_hosts, some_run)
    launcher.detach()
    listening.write_last(path, config.listen)
    _warn(launcher.warnings)
    _serve(monitor, outlasting=True)
    if machines:
        start_tunnel(path)
    launcher.name_the_missing()
    typer.echo(
        f"{scenario.name} is up{' again' if before else ''}, with {len(scenario.nodes):,} nodes, in {path}"
    )
    typer.echo(f"Clients find the sites in {path / 'gateways'}. End it with: swapchain down {path}")
    if config.listen:
        typer.echo(
            f"It listens for teams on port {config.listen[1]}. Let one in with: swapchain token add {path} TEAM"
        )


def _first_begun(*paths: Path) -> Path | None:
    """The first of these folders in which nodes have run."""
    from swapchain.cluster.admission import State, state_of

    with suppress(BadInput):  # a damaged folder is refused later, with advice
        return next((path for path in paths if state_of(path) is not State.NEW), None)
    return None


def _earlier_default(*paths: Path) -> "Commit | None":
    """A run that began when `protocol.commit` was `auto` by default goes on with that, if its scenario names none."""
    from swapchain.formats.folder import RunFolder

    with suppress(BadInput):  # a damaged scenario is refused later, with advice
        if (path := _first_begun(*paths)) and RunFolder(path).scenario().protocol.commit == "auto":
            return "auto"
    return None


def _sealed(scenario: "Scenario") -> "Scenario":
    """A run with no own code does not wait for the planner's import."""
    from swapchain.plugins.names import named_functions

    if not named_functions(scenario):
        return scenario
    from swapchain.cluster.own_code import sealed_for_a_host

    return sealed_for_a_host(scenario)


def _answering(path: Path, alone: bool) -> "ControlClient | None":
    """Unless no host is up. One machine needs no old key, since its host would hold the folder's lock."""
    from swapchain.cluster.control.client import ControlClient

    with suppress(RunFailed, *(BadInput,) * alone):
        try:
            control = ControlClient(path)
        except BadInput as error:
            raise BadInput(f"{error}. Each machine's host-N folder has a copy") from None
        control.answering()
        return control
    return None


def host(
    key: Annotated[
        Path, typer.Option("--key", metavar="FILE", help="The run's key, as `openssl rand -hex 32` makes it.")
    ],
    source: ScenarioArgument = None,
    resumed: Annotated[Path | None, typer.Argument(hidden=True)] = None,
    hosts: Annotated[
        Path | None, typer.Option("--hosts", metavar="FILE", help="The machines, as for `run`.")
    ] = None,
    join: JoinOption = None,
    address: AddressOption = None,
    zone: ZoneOption = None,
    out: Annotated[
        Path | None, typer.Option("--out", metavar="DIR", help="This host keeps its files in DIR/host-RANK.")
    ] = None,
    resume: Annotated[
        bool,
        typer.Option(
            "--resume",
            help="Go on with the run in --out, or in a folder named after this, from its newest checkpoint. "
            "The machines may be others. Only for a folder that you trust.",
        ),
    ] = False,
    rank: Annotated[
        int | None,
        typer.Option(metavar="N", help="This machine's line, from 0. Default: MPI's or else Slurm's rank."),
    ] = None,
    overrides: SetOption = None,
    speed: UpSpeedOption = None,
    stay_up: Annotated[bool, typer.Option("--up", help="Stay up for outside clients until `down`.")] = False,
    wait: WaitOption = 60,
    drop_traces: DropTracesOption = None,
    checkpoint_s: CheckpointOption = None,
    take_over_after: TakeOverOption = None,
    metrics: MetricsOption = None,
    listen: ListenOption = None,
) -> None:
    """Be one machine of a run. Give the same command on each, and again on one that was lost."""
    started = monotonic()
    from swapchain.cluster.config import HostConfig
    from swapchain.cluster.hosts_file import find_rank, read_zone
    from swapchain.cluster.restart.successor import inherited_config
    from swapchain.cluster.run_dir import is_used, read_key
    from swapchain.running_copy import run_from_a_copy
    from swapchain.scenario.load import load_scenario

    run_from_a_copy()
    if config := inherited_config():
        from swapchain.cluster.own_code import of_this_build

        config.scenario = of_this_build(config.scenario)
        _be_host(config, metrics, config.listen)
    if (listens_at := read_listen(listen)) and not (stay_up or join):
        raise BadInput("--listen is for a cluster that stays up, so give --up too")
    if join is not None:
        from swapchain.cluster import joining

        given = hosts, source, rank, overrides or None, speed, drop_traces, checkpoint_s, take_over_after
        if out is None or resume or any(option is not None for option in given):
            raise BadInput(
                "--join needs --key and --out, and takes its scenario and options from the cluster"
            )
        with joining.join(join, address, read_key(key), out, wait, read_zone(zone)) as config:
            _be_host(config, metrics, listens_at)
    if hosts is None or address is not None:
        raise BadInput("give --hosts FILE, or else --join ADDRESS:PORT and perhaps --address")
    if zone is not None:
        raise BadInput("--zone is for --join. Give a machine of the hosts file zone=NAME on its line")
    machines = _machines(hosts)
    rank = find_rank(rank, machines)
    options = _options(speed, stay_up, drop_traces, checkpoint_s, take_over_after)
    if resume and out is None:  # as in `run --resume DIR`
        source, out = (source, resumed) if resumed else (None, Path(source) if source else None)
    elif resumed is not None:
        raise BadInput(f"{resumed}: there is one SCENARIO at most")
    if out is None or (resume and stay_up):
        raise BadInput("give --out DIR; with --up, a used folder is taken up again without --resume")
    path = out / f"host-{rank}"
    if resume and source is None and not overrides:
        scenario = _scenario_to_resume(path, out, *matching(out, "host-*"))
    elif stay_up and source is None and not overrides and (is_used(path) or is_used(out)):
        scenario = load_scenario(path if is_used(path) else out)
    else:
        own = _first_begun(path, out) if source is None and overrides else None
        scenario = load_scenario(own or source, overrides or (), _earlier_default(path, out))
    if resume:
        _audit_if_finished(out, on_hosts=False)
    config = HostConfig(
        str(path), scenario, options, read_key(key), machines, rank, wait, monotonic() - started
    )
    config.resume_at, config.key_file = 0 if resume else None, bytes(key.absolute())
    _be_host(config, metrics, listens_at)


def _be_host(config: "HostConfig", metrics: str | None, listen: tuple[str, int] | None) -> NoReturn:
    from msgspec import json

    from swapchain.cluster.config import Drained, Failed, Finished, HostEvent, Running
    from swapchain.cluster.host.start import host_for
    from swapchain.cluster.restart.successor import Restarting, become_successor
    from swapchain.files.space import log
    from swapchain.formats.hosts_folders import finished_hosts

    path, rank = Path(config.folder), config.rank
    config.listen = listen
    endings: list[Finished] = []
    try:
        _serve(monitor := _monitor(metrics, path))
    except BadInput as error:
        if not config.is_successor:
            raise
        monitor = None
        log(f"{error}. This host goes on without it until its next restart.")

    def announce(event: HostEvent) -> None:
        if isinstance(event, Running):
            with suppress(OSError):  # the terminal may be gone
                _warn(event.warnings)
                typer.echo(f"Machine {rank} of {len(config.machines)} is running, in {path}", err=True)
        elif isinstance(event, Finished):
            endings.append(event)
        elif isinstance(event, Failed):
            log(event.message)

    try:
        host_for(config, announce).run()
    except Restarting as restart:
        if monitor:
            monitor.stop()
        become_successor(restart.config)
    except Drained:
        typer.echo(f"Machine {rank} has been drained, and the cluster no longer needs {path}", err=True)
        raise typer.Exit from None
    summary = bytes(endings[0].summary)
    if endings[0].earlier and (whole := finished_hosts(path.parent)):
        from swapchain.audit.check import audit

        summary = json.encode(audit(whole))
    conclude(path, summary, None, rank != endings[0].shown_by, endings[0].earlier)


def conclude(
    path: Path, text: bytes, started: float | None, quietly: bool = False, earlier: bool = False
) -> NoReturn:
    """Save and show the summary that the hosts arrived at, and exit with its status.

    One of an `earlier` run keeps its wall times.
    """
    from msgspec import ValidationError, json

    from swapchain.audit.summary import Summary, write_summary
    from swapchain.cli.console import plain_console
    from swapchain.cli.summary import show
    from swapchain.cluster.config import Failed
    from swapchain.formats.folder import RunFolder

    with suppress(ValidationError):
        raise RunFailed(json.decode(text, type=Failed).message)
    try:
        folder, summary, unsaved = RunFolder(path), json.decode(text, type=Summary), None
    except ValidationError:
        _conclude_for_older_hosts(path, text)
    try:
        began = monotonic() - summary.wall_s if started is None else started
        write_summary(folder, summary, None if earlier else began)
    except OSError as error:  # each host has saved it in its own folder, from its reserve
        unsaved = None if exists(path / "summary.json") else error
    if not quietly:
        console = plain_console()
        show(summary, console)
        if summary.interrupted and (facts := folder.facts()) and facts.disk_full:
            message = f"The disk is full, so they could not end. Make room, and `swapchain up --out {path}` ends them."
            console.print(message, style="bold yellow", soft_wrap=True)
        if unsaved is None:
            console.print(f"Every figure is in {path / 'summary.json'}", style="dim", soft_wrap=True)
    if unsaved is not None:
        raise unsaved
    raise typer.Exit(summary.exit_status)


def _conclude_for_older_hosts(path: Path, text: bytes) -> NoReturn:
    """Their summary lacks figures that today's is shown with."""
    from msgspec import json

    from swapchain.audit.first_promise import given_up_text, was_given_up
    from swapchain.files.durable import write_durably

    write_durably(path / "summary.json", text)
    summary = json.decode(text)
    held = not any(summary["violations"].values()) and not summary["unchecked"]
    verdict = "all five promises held" if held else "a promise was broken, or could not be checked"
    if held and was_given_up(summary):
        verdict = given_up_text(summary.get("uses_without_result"))
    typer.echo(f"The cluster, which an earlier swapchain started, is down: {verdict}.")
    typer.echo(f"Every figure is in {path / 'summary.json'}")
    raise typer.Exit(3 if summary.get("node_errors") or summary.get("policy_errors") else int(not held))


def _scenario_to_resume(*paths: Path) -> "Scenario":
    """That of the first of these that is a run folder."""
    from swapchain.checkpoints.folder import open_to_resume

    return open_to_resume(
        next((p for p in paths if exists(p / "run.json")), paths[0]), "run"
    ).sealed_scenario()


def _audit_if_finished(path: Path, on_hosts: bool) -> None:
    """Then it exits. A run `on_hosts` counts too, if all their folders are here."""
    from swapchain.checkpoints.folder import Checkpoints, is_finished, occupied
    from swapchain.cli.check import check
    from swapchain.cli.summary import say_where_from
    from swapchain.cluster.admission import refuse_going_back
    from swapchain.formats.folder import RunFolder
    from swapchain.formats.hosts_folders import finished_hosts

    refuse_going_back(path)
    if is_finished(folder := RunFolder(path)):
        with occupied(folder):
            say_where_from(folder)
            Checkpoints(folder).remove()
        check(path)
    elif on_hosts and (whole := finished_hosts(path)):
        say_where_from(whole)
        check(path)


def _where_to_resume(path: Path, on_hosts: bool) -> int:
    """The time of the folder's own checkpoint. The hosts find any later one."""
    from swapchain.checkpoints.folder import Checkpoints, occupied
    from swapchain.cli.summary import say_where_from
    from swapchain.formats.folder import RunFolder

    folder = RunFolder(path)
    if not on_hosts:
        with occupied(folder):
            say_where_from(folder)
    return Checkpoints(folder).kept()


def _monitor(address: str | None, path: Path) -> "Monitor | None":
    if address is None:
        return None
    from swapchain.monitor.start import Monitor

    return Monitor(address, path)


def _serve(monitor: "Monitor | None", outlasting: bool = False) -> None:
    if monitor:
        monitor.start(outlasting)
        typer.echo(f"The live page is at {monitor.url}", err=True)


def _warn(warnings: list[str]) -> None:
    for warning in warnings:
        typer.echo(f"Warning: {warning}", err=True)


def _machines(hosts: Path | None) -> "tuple[Machine, ...]":
    from swapchain.cluster.hosts_file import read_machines

    return () if hosts is None else read_machines(hosts)


def _options(
    speed: str | None,
    stay_up: bool,
    drop_traces: bool | None,
    checkpoint_s: float | None = 0,
    take_over_after: str | None = None,
    last: "RunOptions | None" = None,
) -> "RunOptions":
    """What becomes of traces and of lost machines stays as it was at the `last` start, unless it is given."""
    from swapchain.cluster.config import RunOptions

    fastest = SPEED_FOR_CLIENTS if stay_up and speed is None else RunOptions().fastest
    last = last or RunOptions()
    after = last.take_over_after if take_over_after is None else read_take_over(take_over_after)
    drop_traces = last.drop_traces if drop_traces is None else drop_traces
    return RunOptions(
        read_speed(speed or "auto"), fastest, stay_up, drop_traces, None if stay_up else checkpoint_s,
        after if stay_up else None,
    )  # fmt: skip
