"""`swapchain token`: who may use a cluster from elsewhere."""

from typing import Annotated

import typer

from swapchain.cli.operate import PatienceOption
from swapchain.cli.options import RunFolderArgument

token = typer.Typer(no_args_is_help=True, help="Let teams use a cluster that is up with --listen.")

TeamArgument = Annotated[str, typer.Argument(metavar="TEAM", help="1 to 15 of A-Za-z0-9_.-")]


@token.command("add")
def add(
    folder: RunFolderArgument,
    team: TeamArgument,
    priority: Annotated[
        float | None,
        typer.Option(
            metavar="X", help="The highest that it may ask for. Default: the scenario's load.priority."
        ),
    ] = None,
    connections: Annotated[
        int, typer.Option(metavar="N", help="How many the team may have to each site.")
    ] = 16,
    wait: PatienceOption = 60,
) -> None:
    """Print a new token, which opens only this team's applications. It cannot be shown again."""
    from swapchain.teams.tokens import Tokens

    tokens = Tokens(folder, wait)
    typer.echo(tokens.add(team, priority, connections))
    typer.echo(_where(tokens.map.listening), err=True)


@token.command("list")
def list_tokens(folder: RunFolderArgument, wait: PatienceOption = 60) -> None:
    """Show each token's team, ID and limits, and where the hosts listen."""
    from swapchain.teams.tokens import Tokens, id_of

    map = Tokens(folder, wait).map
    typer.echo(f"{'Team':15}  {'ID':8}  Priority  Connections")
    for digest, grant in map.access.grants.items():
        limits = f"{grant.priority:8g}  {grant.connections:11}"
        typer.echo(f"{grant.team:15}  {id_of(digest)}  {limits}{'  revoked' * grant.revoked}")
    typer.echo(_where(map.listening))


@token.command("revoke")
def revoke(
    folder: RunFolderArgument,
    team: TeamArgument,
    token_id: Annotated[
        str | None,
        typer.Argument(metavar="[ID]", help="As `token list` shows it. Default: all of the team's."),
    ] = None,
    wait: PatienceOption = 60,
) -> None:
    """End a team's tokens, and the connections that were opened with them. Its requests go on."""
    from swapchain.teams.tokens import Tokens

    typer.echo(f"Revoked for {team}: {', '.join(Tokens(folder, wait).revoke(team, token_id))}")


def _where(listening: dict[int, str]) -> str:
    if not listening:
        return "No host listens for teams. Start the cluster with --listen ADDRESS:PORT."
    return f"Clients reach the cluster at any of {', '.join(listening.values())}"
