"""The `swapchain` command, which is also `python -m swapchain`."""

from swapchain.cli.start_up import started_up


def main() -> None:
    with started_up():
        from swapchain.cli import main as commands

        commands.main()


if __name__ == "__main__":
    main()
