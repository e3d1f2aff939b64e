"""Edits that each take one rule out of `cluster/copies/`, so that a test is seen to catch that."""

from rigs.source_edits import Edit

from swapchain.cluster.copies import choice, fetch, holdings
from swapchain.cluster.copies.heir import Heir
from swapchain.cluster.copies.holdings import Holdings
from swapchain.cluster.copies.owner import Owner

BY_CHANCE = {
    "confirm only on every listed copy": Edit(
        Owner._advance,
        "min(link.acknowledged for link in listed)",
        "max(link.acknowledged for link in listed)",
    ),
    "forget those that are not listed": Edit(Owner.tick, " if rank in shard.copies}", "}"),
    "the map is the fence": Edit(Holdings.admits, "not map.in_force(*key) or ", ""),
    "refuse a late batch": Edit(Holdings.admits, " or batch <= self._batches.get(key, 0)", ""),
    "vouch only in one life": Edit(Holdings.tip, "self._vouched.get(write.site) == stamp.epoch", "True"),
    "notice a gap": Edit(Holdings.take, "last != write.before and", "False and"),
    "drop only by a later map": Edit(Holdings.may_drop, " or shard.version <= stamp.version", ""),
    "keep an own copy during a fill": Edit(Holdings.may_drop, "node not in self.gaps or", "True or"),
    "an empty folder has no tip": Edit(
        choice.is_enough, "len(tips) > 1", "len(answers.keys() & set(listed)) > 1"
    ),
    "the later time wins": Edit(choice.age, "tip.write.time,", "0,"),
    "go on after every mark": Edit(choice.mark_of, "return max(", "return min("),
}
BY_A_STORY = {
    "confirm nothing while asking": Edit(Owner._listed, "self._changing or ", ""),
    "send before listing": Edit(Owner._advance, "if least >= self.confirmed", "if True"),
    "every epoch changes the list": Edit(Owner.__init__, "self._changing = True", "self._changing = False"),
    "report whole copies only": Edit(Owner.acknowledge, "if ack.whole else", "if True else"),
    "former holders keep their copies": Edit(Holdings.may_drop, ", *shard.former)", ",)"),
    "a rollback may never be confirmed": Edit(holdings.beyond, "if write.time >= time", "if False"),
    "the later epoch wins": Edit(choice.age, "tip.stamp.epoch,", "0,"),
    "a folder without a stamp is no copy": Edit(choice.is_enough, " if tip.stamp.epoch", ""),
    "a partial file is no copy": Edit(choice.listed_tips, " and not tip.partial", ""),
    "withdraw a file before fetching it": Edit(Heir.gather, "own.withdraw(", "("),
    "a partial file must go further": Edit(choice.latest_first, "t.write.time > furthest", "True"),
    "a partial file hides no whole one": Edit(choice.best_of, "not tip.partial", "0"),
    "splice copies": Edit(fetch.fetch, "not fetch(file, site, base, sources)", "not file.holds(base)"),
    "silence is no difference": Edit(fetch._copy, "raise _Gone", "pass"),
}
