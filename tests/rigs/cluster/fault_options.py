"""Writes faults as command-line options."""

DURATION_MS = 600


def options(faults, *settings):
    every = f"duration_ms={DURATION_MS}", f"fault=[{', '.join(faults)}]", *settings
    return [word for setting in every for word in ("--set", setting)]


def fault(at_ms, for_ms, do, targets, more=""):
    key = "links" if do in ("cut", "slow") else "nodes"
    return f'{{at_ms={at_ms}, for_ms={for_ms}, do="{do}", {key}={targets}{more and ", "}{more}}}'
