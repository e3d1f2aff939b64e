"""`python -m swapchain` is the `swapchain` command."""

from swapchain.cli.main import main

if __name__ == "__main__":
    main()
