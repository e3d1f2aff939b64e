"""A link's success from its length, attenuation and modes, and the way back to the cells of its row."""

from math import expm1, log1p
from typing import Final

from swapchain.formats.scenario_model import Hardware, Link, Optics

COLUMNS: Final = ("link_success", "attenuation_db_per_km", "modes", "link_fidelity")
_LEAST: Final = 1e-100  # a success stays above 0, and the planner's products of its inverse stay finite


def optics_of(link_success: float, attenuation_db_per_km: float, modes: int, km: float) -> Optics:
    """An attempt works with chance p, and a try if any of its modes does."""
    p = link_success
    if attenuation_db_per_km:
        p = max(p * 10 ** (-km * attenuation_db_per_km / 10), min(p, _LEAST))
    success = p if modes == 1 or p == 1 else -expm1(modes * log1p(-p))
    return Optics(link_success, attenuation_db_per_km, modes, success)


def cells_of(link: Link, hardware: Hardware) -> dict[str, float]:
    """The link's value in each of `COLUMNS`."""
    optics, modelled, fidelity = link.optics, link.modelled, link.fidelity
    if modelled:  # what a program has replaced counts as the link's own
        fibre = optics or hardware
        success = hardware.link_success if link.success == modelled.success else link.success
        fidelity = hardware.link_fidelity if fidelity == modelled.fidelity else fidelity
        values = success, fibre.attenuation_db_per_km, fibre.modes
    elif optics is None:
        values = link.success, hardware.attenuation_db_per_km, hardware.modes
    elif optics.success == link.success:
        values = optics.link_success, optics.attenuation_db_per_km, optics.modes
    else:  # a program has replaced the success, which then stands as it is
        values = link.success, 0, 1
    return dict(zip(COLUMNS, (*values, fidelity), strict=True))
