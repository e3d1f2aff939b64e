"""How a scenario names a link model."""

from inspect import signature

from swapchain.formats.scenario_model import NO_MODEL
from swapchain.plugins.names import FunctionName
from swapchain.scenario.heralding import BUILT_IN, PARAMETERS
from swapchain.scenario.rules import Plugin, Text, Unfit, shown, suggest


class ModelName(Text):
    """A built-in model with its parameters, a `Plugin`, or none."""

    def check(self, value: object) -> str:
        text = super().check(value)
        word = text.partition("(")[0].strip()
        if ":" in word:
            return Plugin().check(text)
        if text.casefold() in ("", NO_MODEL):
            return text.casefold()
        if word not in BUILT_IN:
            raise Unfit(
                f"unknown model {shown(word)}{suggest(word, [*BUILT_IN, 'module:function', NO_MODEL])}"
            )
        try:
            name = FunctionName.parse(text, built_in=True)
        except ValueError as cause:
            raise Unfit(f"{shown(value)} {cause}") from None
        return str(name._replace(parameters={key: _checked(name, key) for key in name.parameters}))


def _checked(name: FunctionName, parameter: str) -> float:
    _, *known = signature(BUILT_IN[name.function]).parameters
    if parameter not in known:
        raise Unfit(f"{name.function} has no parameter {parameter!r}{suggest(parameter, known)}")
    try:
        return PARAMETERS[parameter].check(name.parameters[parameter])
    except Unfit as cause:
        raise Unfit(f"{parameter} {cause}") from None
