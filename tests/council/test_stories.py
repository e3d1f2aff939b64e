"""Simulated councils in the corners that random schedules seldom reach. The observer checks every step of each."""

from dataclasses import replace

import pytest
from msgspec import msgpack, structs
from rigs.council.roll_call import Away
from rigs.council.schedules import settle
from rigs.council.world import Weather, World

from swapchain.cluster.council.log import LostDecisions
from swapchain.cluster.council.messages import Answer, Append, Ask, Message, Redirect, Vote
from swapchain.cluster.council.records import Standing
from swapchain.cluster.council.replica import Replaced
from swapchain.cluster.council.rules import CLOCK_DRIFT, Timing

UNHURRIED = Timing(right_s=60, replace_s=60)  # nobody is marked away or loses a seat


class Story(World):
    """It begins with a council that has settled. `cast` has its leader and then the others."""

    def __init__(self, hosts, timing=Timing(), kept=4):  # noqa: B008
        super().__init__(1, hosts, timing, kept)
        self.start_all()
        settle(self)
        self.run(1)
        self.cast = sorted(self.hosts, key=lambda host: host is not self.leader())

    def part(self, *sides):
        """Only hosts on one side reach each other."""
        self.cuts = {
            (a.rank, b.rank)
            for a in self.hosts
            for b in self.hosts
            if not any({a, b} <= set(s) for s in sides)
        }

    def outstay(self, leader):
        leader.council.replica.timing = replace(self.timing, election_s=1000)

    def elect(self, host):
        drops = self.drops
        self.drops = lambda rank, message: (
            (drops and drops(rank, message))
            or (isinstance(message.body, Ask) and message.sender != host.rank)
        )
        self.run_until(lambda: self.leader() is host and not host.council.replica.log.pending, 10, "it led")
        self.drops = drops

    def restart(self, host, *folder):
        self.crash(host)
        host.saves += folder
        self.start(host)

    def end(self):
        self.drops = None
        self.heal()
        settle(self)

    def state(self):
        return self.observer.truth[-1].state


def seats_in(message):
    entries = message.body.excerpt.entries if isinstance(message.body, Append) else ()
    return [entry.seats for entry in entries if entry.seats]


def test_a_deposed_leader_cannot_make_an_old_folder_sure():
    story = Story(3, UNHURRIED)
    deposed, successor, voter = story.cast
    backup = voter.saves[-1]
    story.outstay(deposed)
    story.part([successor, voter])
    story.elect(successor)
    story.part([deposed, voter])
    story.restart(voter, backup)
    story.run(3)
    assert deposed.council.replica.log.pending
    story.end()


def test_a_deposed_leader_gives_no_entries_and_no_rights():
    story = Story(5)
    deposed, friend, successor, *others = story.cast
    story.outstay(deposed)
    story.part([deposed, friend], [successor, *others])
    story.stir(deposed)
    story.run(5)
    assert story.state().away == {deposed.rank, friend.rank}
    story.end()


def test_a_voter_takes_nothing_from_a_deposed_leader():
    story = Story(3, UNHURRIED)
    deposed, successor, voter = story.cast
    story.outstay(deposed)
    story.part([successor, voter])
    story.elect(successor)
    story.part([deposed, voter])
    story.stir(deposed)
    story.run(1)
    assert not deposed.council.leads
    story.end()


@pytest.mark.parametrize("starved", [slice(1), slice(4, 5), slice(5)], ids=["the leader", "another", "all"])
def test_starved_hosts_keep_their_leader_and_their_rights(starved):
    story = Story(5)
    for host in story.cast[starved]:
        story.starve(host, 2, story.now + 120)
    story.run(60)
    decided = len(story.observer.truth)
    for _ in range(600):
        story.run(0.1)
        assert all(host.true_time(host.council.reporter.right_until) > story.now for host in story.hosts)
    assert len(story.observer.truth) == decided
    story.run(30)
    story.crash(lost := story.leader())
    story.run(3)
    assert story.state().away == {lost.rank}


def test_timeouts_shrink_everywhere_as_soon_as_a_starved_host_has_recovered():
    story = Story(5)
    story.starve(host := story.cast[3], 2, story.now + 20)
    story.run(20)
    assert all(each.council.replica.stretch.factor == 8 for each in story.hosts)
    story.run_until(lambda: host.council.replica.stretch.own == 1, 15, "it had recovered")
    story.run(1)
    story.crash(lost := story.cast[1])
    assert all(each.council.replica.stretch.factor == 1 for each in story.up())
    story.run(15)
    assert story.state().away == {lost.rank}


def test_the_long_right_of_a_starved_host_is_waited_out_by_the_next_leader():
    story = Story(5)
    story.starve(host := story.cast[4], 2, story.now + 20)
    story.run(19)
    story.crash(story.cast[0])
    story.part(story.cast[1:4])
    story.run(20)
    assert story.state().away == {story.cast[0].rank, host.rank}


def test_a_starved_voter_counts_again_when_two_others_are_lost():
    story = Story(5)
    story.starve(story.cast[4], 2, story.now + 200)
    story.run(20)
    for host in story.cast[:2]:
        story.crash(host)
    story.run(100)
    assert story.state().away == {host.rank for host in story.cast[:2]}


def test_two_pauses_delay_no_later_loss():
    story = Story(3)
    for _ in range(2):
        story.pause(host := story.cast[2])
        story.run(1)
        story.resume(host)
        story.run(0.5)
    story.crash(host)
    story.run(2)
    assert story.state().away == {host.rank}


def need_stretch(story, factor):
    for host in story.hosts:
        stretch = host.council.replica.stretch
        stretch.turn, stretch.hear, stretch.factor = lambda now: None, lambda *_: None, factor


@pytest.mark.parametrize("cut_off", [0, 2], ids=["the leader", "another"])
def test_a_long_right_is_waited_out_after_the_need_has_passed(cut_off):
    story = Story(3)
    need_stretch(story, 8)
    story.run(2)
    need_stretch(story, 1)
    story.run(1)
    lost = story.cast.pop(cut_off)
    story.part(story.cast)
    story.run(15)
    assert story.state().away == {lost.rank}


def test_no_long_right_is_granted_before_the_voters_have_saved_its_bound():
    story = Story(3)
    leader, *others = story.cast
    for host in others:
        host.disk_free_at = story.now + 1.5
    need_stretch(story, 8)
    story.run(1)
    assert leader.true_time(leader.council.reporter.right_until) < story.now + story.timing.right_s


def replace_while_paused(story, host):
    """Returns the paused life, and its folder."""
    paused = host.council, host.offset, host.saves[-1]
    story.restart(host, None)
    settle(story)
    return paused


def wake(story, host, paused):
    story.crash(host)
    host.council, host.offset, save = paused
    host.saves.append(save)
    host.seen = None
    story.observer.check_elections()
    story.after(0, story._timer, host, host.council)


def test_the_vote_of_a_replaced_host_that_wakes_is_not_sure():
    story = Story(3, UNHURRIED)
    leader, behind, twin = story.cast
    paused = replace_while_paused(story, twin)
    story.part([leader, twin])
    story.stir(leader)
    story.run(0.2)
    story.part([behind, twin])
    wake(story, twin, paused)
    story.run(5)
    assert story.leader() is None


@pytest.mark.parametrize(
    "case", ["it did not vote", "a new leader hears it first", "it hears a new leader first"]
)
def test_a_replaced_host_that_wakes_is_told_to_stop(case):
    story = Story(6, UNHURRIED)
    twin = story.cast[5 if case == "it did not vote" else 1]
    paused = replace_while_paused(story, twin)
    if case != "it did not vote":
        story.crash(story.leader())
        story.elect(story.cast[2])
        story.run(1)
        unheard = Append if case == "a new leader hears it first" else Answer
        story.drops = lambda rank, message: rank == twin.rank and isinstance(message.body, unheard)
    wake(story, twin, paused)
    with pytest.raises(Replaced):
        story.run(1)
    assert story.leader().council._leader._rights.followers[twin.rank].life != twin.council.replica.life


def test_a_replaced_host_without_a_vote_is_told_to_stop_by_a_leader_that_never_saw_it():
    story = Story(7, UNHURRIED)
    story.pause(twin := story.cast[6])
    story.stir(story.leader())  # as the map names each new life
    story.run(0.5)
    paused = replace_while_paused(story, twin)
    story.crash(story.leader())
    story.elect(story.cast[2])
    story.run(1)
    wake(story, twin, paused)
    with pytest.raises(Replaced):
        story.run(1)


def test_a_replaced_host_is_told_to_stop_though_nothing_was_decided_between_the_two_lives():
    story = Story(6, UNHURRIED)
    story.restart(twin := story.cast[5])
    story.run(1)
    paused = twin.council, twin.offset, twin.saves[-1]
    story.restart(twin, None)
    story.run(1)
    wake(story, twin, paused)
    with pytest.raises(Replaced):
        story.run(1)


def test_a_replaced_voter_is_told_to_stop_by_a_leader_that_has_no_report_of_its_successor():
    story = Story(6, UNHURRIED)
    paused = replace_while_paused(story, twin := story.cast[1])
    story.crash(twin)
    story.crash(story.leader())
    story.elect(story.cast[2])
    story.drops = lambda rank, message: rank == twin.rank and isinstance(message.body, Append)
    wake(story, twin, paused)
    with pytest.raises(Replaced):
        story.run(2)
    assert twin.rank not in story.leader().council._leader._rights.followers


def test_a_change_of_voters_that_was_never_committed_gives_an_old_folder_no_power():
    story = Story(3, Timing(right_s=60))
    leader, voter, dropped = story.cast
    story.part([leader, voter])
    story.drops = lambda rank, message: any(seats.former for seats in seats_in(message))
    story.run_until(lambda: leader.council.replica.log.seats().former, 5, "it dropped the silent voter")
    backup = voter.saves[-1]
    story.part([voter, dropped])
    story.elect(voter)
    story.drops = None
    story.part([leader, voter])
    story.restart(voter, backup)
    story.run(5)
    assert story.leader() is None
    story.end()


def test_votes_for_an_earlier_life_elect_nobody():
    story = Story(3, UNHURRIED)
    candidate, votes = story.cast[1], []
    story.part()
    story.run(2)
    backup = candidate.saves[-1]
    story.heal()
    story.drops = lambda rank, message: isinstance(message.body, Vote) and votes.append(message)
    story.elect(candidate)
    story.part()
    story.restart(candidate, backup)
    story.run(0.01)
    began = candidate.council._election._began  # as if its clock read the same again
    for vote in sorted(votes, key=lambda vote: not vote.body.poll):
        story.deliver(candidate, structs.replace(vote, body=Vote(vote.body.term, vote.body.poll and began)))
    assert not candidate.council.leads
    story.end()


def test_a_life_that_began_after_the_candidate_stood_does_not_elect_it():
    story = Story(3, UNHURRIED)
    candidate, _, late = story.cast
    story.drops = lambda rank, message: (
        message.sender != candidate.rank
        if isinstance(message.body, Ask)
        else isinstance(message.body, Vote) and message.sender == late.rank and not message.body.poll
    )
    for host in story.hosts:
        story.restart(host)
    story.run_until(
        lambda: candidate.council.replica.term[1] == candidate.council.replica.life, 10, "it stood"
    )
    term = candidate.council.replica.term
    story.restart(late, None)
    story.drops = None
    story.end()
    assert term not in {snapshot.term for snapshot in story.observer.truth}


@pytest.mark.parametrize(
    ("hosts", "restarted", "is_new"),
    [(2, 1, False), (3, 1, False), (3, 2, True), (5, 2, False), (5, 3, True)],
)
def test_an_era_ends_when_most_voters_restart(hosts, restarted, is_new):
    story = Story(hosts, UNHURRIED)
    era = story.leader().council.era
    for host in story.cast[:restarted]:
        story.crash(host)
    story.run(3)
    story.start_all()
    story.end()
    assert (story.leader().council.era != era) == is_new


def test_late_answers_to_an_earlier_poll_raise_no_term():
    story = Story(3, UNHURRIED)
    leader, voter, loner = story.cast
    votes = []
    story.part([voter, loner])
    story.drops = lambda rank, message: isinstance(message.body, Vote) and not votes.append((rank, message))
    story.run(2)
    story.end()
    story.part([leader, voter])
    story.run(2)
    term = loner.council.replica.term
    story.deliver(loner, dict(votes)[loner.rank])
    assert loner.council.replica.term == term


def replace_the_first_five(story):
    for host in story.hosts[:5]:
        story.crash(host)
        settle(story)


def test_five_emptied_hosts_found_no_second_council():
    story = Story(10)
    replace_the_first_five(story)
    story.part(story.hosts[:5], story.hosts[5:])
    for host in story.hosts[:5]:
        story.restart(host, None)
    story.run(5)
    assert not any(host.council.leads for host in story.hosts[:5])
    story.end()


def switch_off(story, *ranks):
    for rank in ranks:
        story.crash(story.hosts[rank])
        settle(story)


def cut_the_power(story, folders, first):
    """After a decision. Those that start first must wait, and all of them together must have it."""
    story.stir(story.hosts[0])
    settle(story)
    decided = story.state().granted
    for host in story.hosts:
        story.crash(host)
    for rank, folder in folders.items():
        story.hosts[rank].saves.append(folder)
    for rank in first:
        story.start(story.hosts[rank])
    story.run(10)
    assert story.leader() is None
    story.start_all()
    story.end()
    assert story.state().granted == decided


def test_two_empty_folders_do_not_revive_the_seats_that_a_returned_host_knew():
    story = Story(5)
    switch_off(story, 4, 3, 2)
    for host in story.hosts[3:]:
        story.start(host)
    cut_the_power(story, {0: None, 1: None}, first=[0, 1, 2])


def test_an_old_and_an_empty_folder_do_not_revive_a_council_of_two():
    story = Story(5)
    switch_off(story, 4, 3, 2)
    story.run(1)
    backup = story.hosts[0].saves[-1]
    story.start_all()
    cut_the_power(story, {0: backup, 1: None}, first=[0, 1])


@pytest.mark.parametrize("old", [True, False])
def test_the_first_two_hosts_do_not_start_without_those_that_joined(old):
    story = Story(2)
    backup = story.hosts[0].saves[-1]
    for _ in range(3):
        story.join()
        story.run(1)
        story.start_all()
    cut_the_power(story, {0: backup if old else None, 1: None}, first=[0, 1])


def test_a_host_without_a_seat_gives_back_what_all_the_voters_have_lost():
    story = Story(6)
    cut_the_power(story, dict.fromkeys(range(5)), first=range(5))


def test_a_sure_voter_vouches_for_a_council_of_two():
    story = Story(3)
    switch_off(story, 2)
    story.restart(story.hosts[1], None)
    settle(story)


@pytest.mark.xfail(reason="only five hosts vote", raises=AssertionError, strict=True)
def test_most_of_the_hosts_go_on_after_three_voters_are_lost_at_once():
    story = Story(9)
    for host in story.hosts[:3]:
        story.crash(host)
    settle(story)


@pytest.mark.xfail(reason="the last two may have decided more", raises=AssertionError, strict=True)
def test_hosts_that_were_killed_one_by_one_start_again_without_the_last():
    story = Story(5)
    for host in story.hosts:
        story.crash(host)
        story.run(8)
    for host in story.hosts[:4]:
        story.start(host)
    settle(story)


@pytest.mark.xfail(reason="timeouts stretch only eightfold", raises=AssertionError, strict=True)
def test_hosts_whose_turns_are_eight_seconds_apart_get_their_rights():
    story = Story(5)
    for host in story.hosts:
        story.starve(host, 8, story.now + 200)
    story.run(120)
    assert all(host.true_time(host.council.reporter.right_until) > story.now for host in story.hosts)


def test_a_host_finds_the_leader_though_every_voter_that_it_knew_is_gone():
    story = Story(11)
    story.crash(story.hosts[10])
    replace_the_first_five(story)
    story.start(story.hosts[10])
    story.end()


def test_a_snapshot_leaves_a_voter_the_entries_that_follow_it():
    story = Story(3, UNHURRIED, kept=0)
    leader, voter, _ = story.cast
    log, commit = voter.council.replica.log, leader.council.replica.log.applied.index

    def tells_of_a_commit(rank, message):
        return (
            rank == voter.rank and isinstance(message.body, Append) and message.body.excerpt.commit > commit
        )

    story.drops, story.weather = tells_of_a_commit, Weather(delay=1e-5, save=0, least_save=0.05)
    story.part([leader, voter])
    for _ in range(2):  # the second comes while the first is being saved
        leader.council.propose(Away(frozenset()))
        story.stir(voter)
        story.run(0.02)
    while log.applied.index == commit:
        story.run(0.001)
    assert (log.applied.index, log.last_index) == (commit + 1, commit + 2)
    story.end()


def test_a_leader_that_hears_nobody_makes_way():
    story = Story(3)
    story.deaf.add(story.cast[0].rank)
    story.run(3.5)
    assert story.state().away == {story.cast[0].rank}
    story.end()


def test_a_host_that_reports_but_hears_no_answer_is_taken_to_be_away():
    story = Story(7)
    story.deaf.add(6)
    story.run(3)
    assert story.state().away == {6}
    story.end()


def test_a_newcomer_that_cannot_save_is_not_seated():
    story = Story(4)
    leader, voter, _, newcomer = story.cast
    story.crash(newcomer)
    settle(story)
    story.restart(newcomer, None)
    newcomer.disk_free_at = float("inf")
    story.run(1)
    story.crash(voter)
    story.stir(leader)
    story.run(1)
    assert story.state().granted


def test_a_leader_whose_own_removal_is_not_committed_can_be_elected_again():
    story = Story(3)
    leader, voter, _ = story.cast
    leader.disk_free_at = float("inf")
    story.stir(leader)
    story.drops = lambda rank, message: any(
        len(seats.voters) == 2 and not seats.former for seats in seats_in(message)
    )
    story.run_until(lambda: leader.council.replica.log.applied.seats.former, 10, "it had begun to leave")
    story.part()
    leader.disk_free_at = 0
    story.restart(voter)
    story.run(2)
    story.end()


def test_a_voter_whose_disk_recovers_just_in_time_keeps_its_seat():
    story = Story(3, Timing(report_s=0.4))
    leader, voter, _ = story.cast
    voter.disk_free_at = float("inf")
    story.stir(leader)
    story.run(2)
    sound_at = leader.true_time(leader.council._leader._rights.followers[voter.rank].sound_at)
    voter.disk_free_at = sound_at + story.timing.replace_s - 0.11
    story.run(5)
    assert not any(snapshot.seats.former for snapshot in story.observer.truth)


def test_a_leader_is_elected_though_each_save_takes_longer_than_an_election_may():
    story = Story(5, UNHURRIED)
    story.weather.least_save = 2
    story.crash(story.cast[0])
    story.run_until(story.leader, 20, "one was elected")


def test_slow_disks_cost_no_host_its_right_to_serve():
    story = Story(7)
    leader = story.leader()
    story.weather.least_save = 2
    story.stir(leader)
    for _ in range(50):
        story.run(0.1)
        assert all(host.true_time(host.council.reporter.right_until) > story.now for host in story.hosts)
    assert story.leader() is leader and story.state().granted


def test_a_voter_that_returns_from_a_failed_election_leaves_the_leader_in_place():
    story = Story(5)
    leader, voter, *_ = story.cast
    voter.council._advance((99, 1), story.now * voter.rate + voter.offset)
    story.run(0.3)
    assert story.leader() is leader and leader.council.replica.term > (99, 1)
    story.end()


def test_hosts_that_name_different_leaders_set_off_no_flood():
    story = Story(7)
    seeker, replies = story.hosts[6], []
    story.part(story.hosts[:6])

    def mislead(rank, message):
        if message.sender == seeker.rank and rank < 2:
            replies.append(Message(rank, 1, 1, Standing.SURE, message.history, Redirect(rank + 3)))
            story.after(0.01 * (rank + 1), story.deliver, seeker, replies[-1])

    story.drops = mislead
    story.run(2)
    assert 0 < len(replies) < 50


def test_a_late_report_of_an_earlier_life_is_not_heard():
    story = Story(7)
    host, late = story.hosts[6], []
    story.drops = lambda rank, message: message.sender == 6 and message.body.echo and not late.append(message)
    story.restart(host)
    story.run(0.1)
    story.drops = None
    story.restart(host)
    story.run(0.1)
    story.deliver(story.leader(), late[0])
    story.run(0.2)
    story.end()


def test_a_right_has_ended_on_the_slowest_clock_before_the_fastest_takes_it_for_lapsed():
    story = Story(3, UNHURRIED)
    leader, slow, _ = story.cast
    for host, rate in (leader, 1 + 0.49 * CLOCK_DRIFT), (slow, 1 - 0.49 * CLOCK_DRIFT):
        host.offset, host.rate = host.offset + story.now * (host.rate - rate), rate
    story.run(1)
    story.deaf.add(slow.rank)
    story.mute.add(slow.rank)
    story.run(UNHURRIED.right_s + 2)
    assert story.state().away == {slow.rank}


def test_a_host_that_is_ahead_of_its_council_stops():
    story = Story(6)
    backups = [host.saves[-1] for host in story.hosts[:5]]
    story.stir(story.hosts[5])
    story.run(1)
    del story.observer.truth[backups[0].snapshot.index :]
    story.observer.check = lambda host, granted: None
    for host, backup in zip(story.hosts, backups, strict=False):
        story.restart(host, backup)
    with pytest.raises(LostDecisions):
        story.run(3)


def restore_all_but_one(story, backups, odd):
    """The others go on from their backups, and stop. Returns what they have decided."""
    for host in story.hosts:
        story.crash(host)
    story.observer.check = lambda host, granted: None
    story.observer.truth.clear()
    story.observer.decide = lambda host, state, view: story.user.rules.decide(state, view)
    story.heal()
    others = [host for host in story.hosts if host is not odd]
    for host in others:
        story.restart(host, backups[host.rank])
    story.stir(others[0])
    story.run(2.5)
    decided = others[0].council.state
    assert decided.granted
    for host in others:
        story.crash(host)
    return others, decided


@pytest.mark.parametrize("committed", [True, False])
def test_a_folder_from_a_history_that_a_restore_gave_up_is_not_elected(committed):
    story = Story(5, UNHURRIED)
    odd, backups = story.cast[0], [host.saves[-1] for host in story.hosts]
    story.drops = lambda rank, message: not committed and isinstance(message.body, Append | Answer)
    odd.council._advance((99, 1), story.now * odd.rate + odd.offset)
    odd.council._elect_at = 0
    story.run_until(lambda: odd.council.leads, 5, "it led again")
    for _ in range(30 if committed else 1):
        story.stir(odd)
        story.run(0.3)
    story.drops = None
    others, decided = restore_all_but_one(story, backups, odd)
    story.drops = lambda rank, message: isinstance(message.body, Ask) and message.sender != odd.rank
    story.start_all()
    story.run(5)
    assert story.leader() is None
    story.crash(odd)
    story.drops = None
    story.run(5)
    assert story.leader() and all(host.council.state == decided for host in others)


@pytest.mark.parametrize("event", ["nothing", "the leader is lost", "it comes back empty"])
def test_the_traffic_of_a_host_that_does_not_vote_does_not_grow_with_the_cluster(event):
    def traffic(hosts):
        story, sizes = Story(hosts), []
        host = story.hosts[0]
        story.part([each for each in story.hosts if each is not host])
        story.run_until(lambda: 0 not in story.observer.truth[-1].seats.voters, 10, "it had lost its seat")
        story.end()
        story.drops = lambda rank, message: (
            0 in (rank, message.sender) and sizes.append(len(msgpack.encode(message)))
        )
        if event == "the leader is lost":
            story.crash(story.leader())
        elif event == "it comes back empty":
            story.restart(host, None)
        story.run(3)
        return sum(sizes)

    assert 0 < traffic(100) < 1.5 * traffic(10)
