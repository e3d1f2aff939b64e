"""Fits an offer to a request's deadline, and finds the requests that not even an idle network could serve in time."""

from math import inf
from typing import Final

from swapchain.formats.entries import TOO_FAR
from swapchain.planning.circuits.soonest import LUCKY, UNLUCKY, USUAL
from swapchain.planning.circuits.timing import FOREVER
from swapchain.planning.need import Need
from swapchain.planning.network import Network
from swapchain.planning.plan_set import PlanSet
from swapchain.planning.planner import Planner

_TO_SPARE: Final = 1.05  # times the deadline that is thought enough
_DIGITS: Final = 7  # binary ones. Deadlines that agree in so many share their plans


def graded_for(planner: Planner, src: int, dst: int, need: Need, allowed: int) -> Need:
    """As `Planner.graded`, but with quicker plans or, failing that, `leased` pairs if the time allowed needs them.

    If even those are too slow, it is the need with the quickest plan of all.
    """
    graded = planner.graded(src, dst, need)
    grades = [graded]
    if graded.confirmed and not (need.confirmed or planner.network.scenario.protocol.commit == "confirmed"):
        grades.append(Need(False, need.hold, False, need.min_fidelity, True, 0, -1))
    for grade in grades:
        if (ample := _ample(planner, src, dst, grade, allowed)) is not None:
            return ample
        # The first promise is not given up for a plan that has the time to fail once.
        timely = None if grade == grades[-1] else _timely(planner, src, dst, grade, allowed, USUAL)
        if timely is not None and allowed > 2 * min(planner.offer(src, dst, timely).times(src, USUAL)):
            return timely
    for luck in (USUAL, LUCKY):
        for grade in grades:
            if (timely := _timely(planner, src, dst, grade, allowed, luck)) is not None:
                return timely
    # A `leased` pair waits for a write that a `confirmed` one overlaps.
    quickest = [_quickest(planner, src, dst, each, allowed) for each in grades[::-1]]
    if len(quickest) == 1:
        return quickest[0]
    return min(
        quickest, key=lambda each: min(planner.offer(src, dst, each).times(src, USUAL), default=FOREVER)
    )


def offer_for(
    planner: Planner, src: int, dst: int, need: Need, allowed: int, pairs: int = 1, size: int = 1
) -> PlanSet:
    """The offer or the refusal that a site gives a request with so much time."""
    graded = graded_for(planner, src, dst, need, allowed)
    offer = planner.offer(src, dst, graded, pairs, size)
    if not is_ample(planner.network, offer, src, allowed):
        offer = planner.offer(src, dst, graded)
    note = too_soon(planner, src, dst, need, offer, allowed)
    return PlanSet([], TOO_FAR, note) if note else offer


def alternatives(planner: Planner, src: int, dst: int, need: Need, allowed: int, reason: int) -> str:
    """What a refusal's note goes on to say: which other pairs would serve a route that is too far for these."""
    if reason != TOO_FAR or need.measure:
        return ""
    words = ""
    if offer_for(
        planner, src, dst, Need(True, need.hold, False, need.min_fidelity, False, 0, -1), allowed
    ).serves():
        words += ". A measure request would be served"
    if offer_for(
        planner, src, dst, Need(False, need.hold, False, need.min_fidelity, True, 0, -1), allowed
    ).serves():
        setting = (
            "protocol.commit=auto, and " if planner.network.scenario.protocol.commit == "confirmed" else ""
        )
        words += (
            ". Leased pairs would be served, but they give up the first promise: after a fault, one end may use a pair "
            f"whose result the other never gets. They take {setting}confirmed=false in an outside request"
        )
    return words


def is_ample(network: Network, offer: PlanSet, asker: int, allowed: int) -> bool:
    """Whether each of its routes can give a pair in time, whatever the jitter and the wait for the next slot."""
    if allowed >= offer.ample.get(asker, FOREVER) or not offer.serves():
        return True
    if not offer.has_time(asker, allowed - network.slot) or offer.hopeless(network, allowed):
        return False
    offer.ample[asker] = allowed
    return True


def too_soon(planner: Planner, src: int, dst: int, need: Need, offer: PlanSet, allowed: int) -> str:
    """Why a pair cannot be expected in the time allowed, or nothing. The offer is what `graded_for` gave the need."""
    network = planner.network
    if _may_be_in_time(network, offer, src, allowed, LUCKY):
        return ""
    deadline = f"and the deadline allows {allowed / 1000:,.2f} ms"
    if offer.hopeless(network, allowed):
        rate = offer.rough_rate(network)
        return f"a pair takes about {min(1 / rate if rate else inf, 1e303) / 1000:.2g} ms or more, {deadline}"
    least = min(offer.times(src, USUAL))
    rule = "as a rule " if least < min(offer.times(src, UNLUCKY)) else ""
    enough = min(_enough(network, planner.offer(src, dst, need), src), 1e303) / 1000 + 0.01
    return (
        f"{rule}a pair takes at least {least / 1000:,.2f} ms, {deadline}; "
        f"a close deadline may need luck, but {enough:,.2f} ms should be enough for one pair"
    )


def _enough(network: Network, unhurried: PlanSet, asker: int) -> float:
    """From this deadline on, a request gets these plans. With less it may get a higher grade that only just fits."""
    return _TO_SPARE * max(unhurried.enough(asker), float(max(unhurried.ample_times(asker)) + network.slot))


def _may_be_in_time(network: Network, offer: PlanSet, asker: int, allowed: int, luck: int) -> bool:
    return is_ample(network, offer, asker, allowed) or (
        not offer.hopeless(network, allowed) and allowed > min(offer.times(asker, luck))
    )


def _quickest(planner: Planner, src: int, dst: int, need: Need, allowed: int) -> Need:
    """It tries by turns to beat the best plan so far, and bisects."""
    network, offer = planner.network, planner.offer(src, dst, need)
    if not offer.serves() or offer.hopeless(network, allowed):
        return need
    if src not in offer.quickest:
        least = min(offer.times(src, USUAL))
        refused, within, halves, best = 0, least, True, need
        while refused < least:
            hurried = _hurried(need, src, within)
            quicker = planner.hurried(src, dst, hurried)
            if quicker.serves():
                least, best = min(min(quicker.times(src, USUAL)), within - 1), hurried
            else:
                refused = within
            within, halves = (refused + least + 1) // 2 if halves else least, not halves
        offer.quickest[src] = best
    return offer.quickest[src]


def _hurried_needs(network: Network, need: Need, asker: int, allowed: int) -> list[Need]:
    """Ever less hurried. Like deadlines share the first, and the last leaves no time to wait for a slot."""
    spare = max(allowed - network.slot - 1, 0)
    shift = max(spare.bit_length() - _DIGITS, 0)
    return [_hurried(need, asker, within) for within in (spare >> shift << shift, spare, allowed)]


def _ample(planner: Planner, src: int, dst: int, need: Need, allowed: int) -> Need | None:
    """None if every plan of its grade needs luck to be in time. A refusal for another reason stands."""
    if is_ample(planner.network, planner.offer(src, dst, need), src, allowed):
        return need
    for each in _hurried_needs(planner.network, need, src, allowed):
        offer = planner.offer(src, dst, each)
        if offer.serves() and is_ample(planner.network, offer, src, allowed):
            return each
    return None


def _timely(planner: Planner, src: int, dst: int, need: Need, allowed: int, luck: int) -> Need | None:
    """The one that needs least luck, or None if no plan of its grade can give a pair in time with this much."""
    times: dict[Need, int] = {}  # of those that may be in time
    for each in (need, *_hurried_needs(planner.network, need, src, allowed)):
        offer = planner.offer(src, dst, each)
        if offer.serves() and _may_be_in_time(planner.network, offer, src, allowed, luck):
            times[each] = min(offer.ample_times(src))
    return min(times, key=lambda each: times[each]) if times else None


def _hurried(need: Need, asker: int, within: int) -> Need:
    return Need(
        need.measure, need.hold, need.confirmed, need.min_fidelity, need.leased, max(within, 1), asker
    )
