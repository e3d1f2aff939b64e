"""Edits that each take one rule out of a copy of the council, so that the simulator is seen to catch that."""

from rigs.source_edits import Edit

from swapchain.cluster.council import quorum, seating
from swapchain.cluster.council.core import Council
from swapchain.cluster.council.election import Election
from swapchain.cluster.council.leader import Leader
from swapchain.cluster.council.log import Log
from swapchain.cluster.council.replica import Replica
from swapchain.cluster.council.reporter import Reporter
from swapchain.cluster.council.rights import Rights
from swapchain.cluster.council.rules import View
from swapchain.cluster.council.stretch import Stretch

EDITS = {
    # Old and empty folders
    "a majority must be sure": Edit(quorum._enough, "sure >= majority", "present >= majority"),
    "sure only once committed": Edit(
        Replica.begin_save, "self.log.applied.seats.lives.get", "self.log.seats().lives.get"
    ),
    "sure only in the named life": Edit(quorum._enough, " and seats.lives.get(rank) == name", ""),
    "an empty folder counts only with all": Edit(quorum._enough, "standing is not Standing.NEW", "1"),
    "voters in doubt need every member": Edit(Replica.witnesses, "self.members()", "set()"),
    "hosts tell each other who has joined": Edit(Council.step, "message.hosts", "0"),
    "a change needs both quorums": Edit(quorum.is_quorum, "not seats.former or", "seats.history or"),
    "a term names a life": Edit(Election.stand, "self._replica.life", "self._replica.rank"),
    "an answer names a life": Edit(Reporter.on_answer, "answer.life != replica.life", "False"),
    "a later life outlives the earlier": Edit(Rights._is_fresh, "report.echo > follower.since", "True"),
    "a life is older than its vote's term": Edit(Election.on_vote, "word[0] in self._earlier_lives", "True"),
    "restarted voters begin an era": Edit(Election.era, "remembers(seats, self._votes)", "seats.history"),
    # Raft
    "vote only for a log as new": Edit(Council._on_ask, " or ask.last < replica.log.last()", ""),
    "save before voting": Edit(Council._pay_vote, " and self.replica.term_is_saved()", ""),
    "save before voting for itself": Edit(
        Election.has_quorum, "self.polling or replica.term_is_saved()", "True"
    ),
    "save before acknowledging": Edit(Council._acknowledge, "replica.saved_index()", "replica.log.held"),
    "a save counts in its own term": Edit(Replica.saved_index, " if self.term_is_saved() else 0", ""),
    "refuse an earlier term's entries": Edit(Council._on_append, "append.term < self.replica.term", "False"),
    "match each leader's log anew": Edit(Replica.enter, "self.log.applied.index", "self.log.held"),
    "keep the entries after a snapshot": Edit(
        Log._install, "self.term_at(snapshot.index) == snapshot.term", "False"
    ),
    # The right to serve
    "grant only once confirmed": Edit(Rights.answer, " and self._unconfirmed[0][0] <= confirmed", ""),
    "time a right from the report": Edit(Reporter.on_answer, "answer.right_from + replica", "now + replica"),
    "a new leader waits": Edit(View.silent_s, "else self.since", "else self.since - self.timing.right_s"),
    "a host that was away catches up first": Edit(Rights.on_report, "self.view(now).lapsed(rank)", "False"),
    "a new leader commits before it grants": Edit(
        Rights.on_report, "report.commit, replica.log.last_index", "report.commit, 0"
    ),
    "allow for clocks that drift": Edit(View.lapsed, " * (1 + CLOCK_DRIFT)", ""),
    "a longer right is logged first": Edit(
        Rights.on_report, "replica.log.applied.seats.stretch_of(rank),", ""
    ),
    "a new leader waits for longer rights": Edit(Rights.__init__, "seats.stretch for", "1 for"),
    "and for those of single hosts": Edit(Rights.__init__, "seats.stretch_of(rank)", "1"),
    "a longer right outlasts a later report": Edit(Rights.on_report, "last_at - now", "0"),
    "the bound outlasts the longer rights": Edit(Rights._bound, "wanted >= logged", "True"),
    # Progress
    "starved hosts wait longer": Edit(Stretch.turn, "gap > self._usual_s", "False"),
    "others wait for a starved host": Edit(Stretch.hear, "need > 1", "False"),
    "poll before standing": Edit(
        Council._seek_leader, "if election.polling and election.has_quorum()", "if election.polling"
    ),
    "stay loyal to a leader": Edit(Council._on_ask, "self._leader or loyal", "self._leader"),
    "resign without a quorum": Edit(Leader.must_resign, "self._replication.confirmed < now", "False"),
    "a host that cannot hear is silent": Edit(
        Rights._is_fresh, " or now - report.echo > self._replica.election_s()", ""
    ),
    "a newcomer is sure before it is seated": Edit(seating.next_seats, "and ready and", "and"),
    "a host that is ahead stands": Edit(Council._seek_leader, "self._is_ahead or ", ""),
    "a sure voter spares the witnesses": Edit(quorum._enough, " or sure > len(voters) - majority", ""),
    "look for the leader among all hosts": Edit(Reporter._receivers, ", self._probe}", "}"),
    "say at once that a disk has recovered": Edit(Reporter.tick, "not self._sound and", "False and"),
    "a poll takes only its own answers": Edit(Election.on_vote, "vote.poll == self._began", "vote.poll"),
    "hurry for few hints": Edit(Reporter.on_hint, " and now >= self._hurry_at", ""),
    "dismiss a replaced life": Edit(Rights._is_replaced, "life in self._ended", "False"),
    "stop once a later life is named": Edit(Replica.begin_save, "raise Replaced", "pass"),
    "dismiss one that an earlier leader replaced": Edit(Rights._is_replaced, "named != name", "False"),
    "wait longer after a failed election": Edit(Council._wait_longer, "self._patience * _GROWTH", "1"),
}
