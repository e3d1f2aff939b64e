import os
_K = dict([x.split("=") for x in os.environ.get("K", "").split(",") if "=" in x])
def knob(name: str, default: float) -> float:
    return float(_K.get(name, default))
