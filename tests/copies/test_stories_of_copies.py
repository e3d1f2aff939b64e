"""Cases that random schedules meet too seldom."""

from functools import partial

import pytest
from msgspec.structs import replace
from rigs.copies.machines import File
from rigs.copies.simulator import run_schedule

from swapchain.cluster.copies.choice import best_of, is_enough, latest_first
from swapchain.cluster.copies.fetch import fetch, read
from swapchain.cluster.copies.holdings import Holdings, beyond
from swapchain.cluster.copies.messages import Ack, Batch, Piece, Stamp, Tip
from swapchain.cluster.copies.owner import Owner
from swapchain.cluster.health import Health
from swapchain.cluster.map import ListChange, Map, Shard

SHARD = Shard(0, 1, (0,), 0, copies=(0, 1, 2), version=1)


def map_of(shard, *there):
    return Map(machines=5, lives=dict.fromkeys((0, *there), 1), shards=(shard,))


def file_of(times):
    return File((time, b"") for time in times)


def writes_of(times):
    return [file_of(times[: count + 1]).last_write(0) for count in range(len(times))]


def answer(owner, *ranks, now=0.0, whole=True):
    for rank in ranks:
        owner.acknowledge(owner.links[rank], Ack(owner.sent, whole), now)


def serving(*holders):
    owner = Owner(replace(SHARD, version=0), 0)
    owner.tick(map_of(replace(SHARD, copies=(0, *holders)), *holders), 0.0)
    owner.next_batch()
    answer(owner, *holders)
    assert owner.confirmed == 1
    return owner


def test_a_new_appender_confirms_nothing_while_the_last_ones_request_may_be_granted():
    owner = Owner(SHARD, 0)
    owner.tick(map_of(SHARD, 1, 2), 0.0)
    owner.next_batch()
    answer(owner, 1, 2)
    assert (owner.confirmed, owner.wants) == (0, ListChange(1, (0, 1, 2)))


def test_a_third_machine_is_listed_only_with_all_that_two_have_confirmed():
    owner = serving(1)
    owner.tick(map_of(owner.shard, 1, 2), 0.0)
    first, second = owner.next_batch(), owner.next_batch()
    answer(owner, 1)
    owner.acknowledge(owner.links[2], Ack(first, False), 0.0)
    assert (owner.confirmed, owner.wants) == (second, None)
    answer(owner, 2)
    owner.next_batch()
    answer(owner, 1)
    assert (owner.confirmed, owner.wants) == (second, ListChange(1, (0, 1, 2)))


def test_a_copy_that_only_an_unconfirmed_wipe_has_made_whole_is_not():
    owner = serving(1, 2)
    assert owner.whole() == 1
    answer(owner, 2, whole=False)
    assert owner.whole() == -1
    owner.next_batch()
    answer(owner, 2)
    assert owner.whole() == -1
    answer(owner, 1)
    assert owner.whole() == 1


@pytest.mark.parametrize(("there", "wanted"), [((1, 2, 3), (0, 1, 3)), ((1,), (0, 1)), ((1, 2), None)])
def test_a_list_shrinks_only_for_want_of_machines(there, wanted):
    owner = serving(1, 2)
    for now in range(1, 7):
        owner.next_batch()
        answer(owner, *owner.links.keys() - {2}, now=now)
        owner.tick(map_of(SHARD, *there), now)
    assert (owner.confirmed, owner.wants and owner.wants.copies) == (1, wanted)
    assert owner.misses(6) == (() if wanted else (2,))


def test_a_holder_that_takes_the_call_and_syncs_nothing_is_missed_only_later():
    owner, missed = serving(1, 2), {}
    for now in range(1, 16):
        owner.next_batch()
        answer(owner, 1, now=now)
        owner.tick(map_of(SHARD, 1, 2), now)
        owner.links[2].attached = True
        missed[now] = owner.misses(now)
    assert (missed[11], missed[15]) == ((), (2,))


def test_a_former_holder_keeps_its_copy():
    holdings, stamp, later = Holdings(3, {}), Stamp(epoch=1, version=1), replace(SHARD, version=2)
    assert not holdings.may_drop(replace(later, former=(3,)), 0, stamp) and holdings.may_drop(later, 0, stamp)


def test_a_machine_is_sound_only_with_all_the_copies_that_it_should_have():
    owner, holder, map = Holdings(0, {}), Holdings(1, {}), map_of(replace(SHARD, whole=True), 1, 2)
    assert owner.does_its_part(map) and not holder.does_its_part(map)
    holder.take(Batch(1, writes_of([1]), Stamp(epoch=1), SHARD.nodes))
    assert holder.does_its_part(map)
    assert not holder.does_its_part(replace(map, left=(1,)))
    short = map_of(replace(SHARD, copies=(0, 2), whole=True), 1, 2)
    assert not owner.does_its_part(short)
    cut = replace(short, health={1: Health(cut_off=True)})
    assert owner.does_its_part(cut) and not holder.does_its_part(cut)


def test_a_wipe_that_an_heir_has_gone_on_without_does_not_come_back():
    kept = Tip(Stamp(epoch=2), writes_of([1, 2, 3])[-1], True)
    wipe = Tip(Stamp(epoch=1), writes_of([4])[-1], False)
    assert latest_first({0: {0: wipe}, 1: {0: kept}}, 0)[0] == kept


def test_a_folder_that_no_heir_has_finished_is_not_one_of_two_copies():
    old, bare = (Tip(Stamp(epoch=epoch), writes_of([1])[-1], False) for epoch in (1, 0))
    assert not is_enough({0: {0: bare}, 1: {0: old}}, SHARD.copies, 0)
    assert not is_enough({0: {0: replace(old, partial=True)}, 1: {0: old}}, SHARD.copies, 0)
    assert is_enough({0: {0: old}, 1: {0: old}}, SHARD.copies, 0)


@pytest.mark.xfail(reason="it cannot be told from an old one", raises=AssertionError, strict=True)
def test_the_last_holder_is_enough_though_it_has_restarted():
    assert is_enough({2: {0: Tip(Stamp(epoch=1), writes_of([1])[-1], vouched=False)}}, SHARD.copies, 0)


def test_a_file_that_was_cut_short_is_chosen_only_if_it_is_still_the_longest():
    whole = Tip(Stamp(epoch=1), writes_of([1, 2])[-1], False)
    short, _, long = (Tip(Stamp(epoch=2), write, False, partial=True) for write in writes_of([1, 2, 3]))
    assert latest_first({0: {0: short}, 1: {0: whole}}, 0) == [whole]
    assert latest_first({0: {0: long}, 1: {0: whole}}, 0) == [long, whole]
    assert best_of([whole, short]) == {0: whole}


def test_a_holder_keeps_what_a_rollback_cuts_off_until_a_write_follows_that():
    writes, (*_, rollback, following) = writes_of([1, 2, 3]), writes_of([1, 4, 5])
    assert beyond(writes, rollback.before) == writes[1:] and beyond(writes, following.before) == []


def test_early_writes_from_one_machine_and_late_ones_from_another_make_a_file():
    file, times = file_of([1, 2, 9]), [1, 2, 3, 4, 5, 6]
    sources = [partial(read, File(), writes_of(times)[4:]), partial(read, file_of([1, 2, 3, 4, 8]), ())]
    assert fetch(file, 0, (6, 6), sources) and file.rows == file_of(times).rows


def test_a_source_that_falters_costs_the_file_nothing():
    file = file_of(range(6))

    def source(request):
        return read(file_of(range(9)), (), request) if request.after in (0, 9) else Piece(request.until)

    assert not fetch(file, 0, (9, 8), [source]) and file.last() == (6, 5)


def test_nothing_is_lost_at_whatever_step_a_fetch_ends_after_a_power_cut():
    assert sum(run_schedule(seed, from_a_power_cut=True)["fetches cut short"] for seed in range(300)) > 50
