"""Asks each link's model, once, as the scenario is read. A run knows only the answers."""

from collections.abc import Mapping, Sequence
from contextlib import suppress
from functools import partial
from typing import Any, Final, NamedTuple

from msgspec.structs import replace

from swapchain.errors import BadInput
from swapchain.formats.scenario_model import Link, Modelled, Scenario
from swapchain.formats.seal import Seal
from swapchain.fresh_process import in_a_fresh_process, needs_a_fresh_process
from swapchain.plugins import seals
from swapchain.plugins.names import FunctionName
from swapchain.plugins.own_code import OwnCode
from swapchain.plugins.plugin import Plugin, Question, WrongAnswer
from swapchain.scenario.heralding import BUILT_IN, Fibre, Heralded
from swapchain.scenario.notes import note
from swapchain.scenario.optics import optics_of
from swapchain.scenario.rules import Unfit, shown
from swapchain.scenario.schema import RULES, SUCCESS

_ROUNDING: Final = 1e-9


class LinkToModel(NamedTuple):
    model: str
    link: Link
    fibre: Fibre
    modes: int
    first: int  # the node that its row names first


def apply_models(links: Sequence[LinkToModel], sealed: Sequence[Seal]) -> list[Link | Unfit]:
    """Each link with its model's success and noise. The list ends early, with the cause, if a model fails.

    `sealed` are the copies that the scenario has already. Any other function of the user's is taken as it is now.
    """
    had, own = {seal.function: seal for seal in sealed}, []
    names = (FunctionName.parse(model, built_in=True) for model in {each.model for each in links})
    for name in sorted({name.bare for name in names if name.module}):
        if name in had:
            own.append(seals.for_this_build(had[name]))
        else:
            with suppress(BadInput):  # the first link that uses it meets the error again, and names its row
                own.append(seals.seal(name))
    work = partial(_apply_here, links, own)
    return in_a_fresh_process(work) if needs_a_fresh_process(own) else work()


def _apply_here(links: Sequence[LinkToModel], own: Sequence[Seal]) -> list[Link | Unfit]:
    models, answers = _LinkModels(own), list[Link | Unfit]()
    try:
        for each in links:
            answers.append(models.applied(*each))
    except Unfit as error:
        answers.append(error)
    return answers


class _LinkModels:
    def __init__(self, sealed: Sequence[Seal]) -> None:
        self._own_code = OwnCode(Scenario((), (), seals=tuple(sealed)))
        self._plugins: dict[str, Plugin] = {}

    def applied(self, model: str, link: Link, fibre: Fibre, modes: int, first: int) -> Link:
        success, attempt_ms, x, y, z = self._answer(model, fibre)
        errors = [max(each, 0.0) / 4 for each in (1 + x - y - z, 1 - x + y - z, 1 - x - y + z)]
        wrong = sum(errors)
        along_x, along_y, along_z = (each / wrong if wrong else 1 / 3 for each in errors)
        success, fidelity = optics_of(success, 0, modes, 0).success, 1 - wrong
        modelled = Modelled(success, fidelity, (along_x, along_y, along_z), attempt_ms, first)
        return replace(link, success=success, fidelity=fidelity, modelled=modelled)

    def _answer(self, model: str, fibre: Fibre) -> Heralded:
        name = FunctionName.parse(model, built_in=True)
        try:
            if name.module:
                return self._plugin(model).insist(_OfALink(fibre))
            if fibre.km and not fibre.attenuation_db_per_km:
                note("link_model: a link's length loses no photons, because its attenuation_db_per_km is 0")
            answer = BUILT_IN[name.function](fibre, **name.parameters)
            if answer.z < -_ROUNDING:
                note(
                    f"link_model: the link between {fibre.a} and {fibre.b} gives no entanglement, as when dark "
                    "counts drown the photons"
                )
                answer = answer._replace(x=0.0, y=0.0, z=0.0)
            return _checked(answer)
        except WrongAnswer as cause:
            raise Unfit(f"link_model: {model} {cause}") from None
        except BadInput as error:
            raise Unfit(str(error)) from None

    def _plugin(self, model: str) -> Plugin:
        if model not in self._plugins:
            self._plugins[model] = Plugin("link_model", model, self._own_code)
        return self._plugins[model]


class _OfALink(Question[Heralded]):
    def __init__(self, fibre: Fibre) -> None:
        self._fibre = fibre

    def case(self) -> str:
        return f"on {self._fibre.km:g} km"

    def put_to(self, function: Any) -> Heralded:
        answer = function(self._fibre)
        try:
            values = Heralded(**answer) if isinstance(answer, Mapping) else Heralded(*answer)
            return _checked(Heralded(*map(float, values)))
        except (TypeError, ValueError):
            raise WrongAnswer(
                f"must return the five numbers {', '.join(Heralded._fields)}, not {shown(answer)}"
            ) from None


def _checked(answer: Heralded) -> Heralded:
    success, attempt_ms, x, y, z = answer
    try:
        SUCCESS.at("success", success)
        RULES["hardware.attempt_ms"].at("attempt_ms", attempt_ms)
    except BadInput as error:
        raise WrongAnswer(f"gives a wrong {error}") from None
    gives = f"gives the eigenvalues {x:g}, {y:g} and {z:g}"
    if not all(each <= 1 + _ROUNDING for each in (x + y - z, x - y + z, y + z - x, -x - y - z)):
        raise WrongAnswer(f"{gives}, which no state has: any two less the third must be at most 1")
    if min(x, y, z) < -_ROUNDING:
        raise WrongAnswer(f"{gives}, so its pairs are mostly wrong, as when dark counts drown the photons")
    return answer
