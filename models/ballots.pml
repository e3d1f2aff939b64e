/*
 * How the machines decide on a move, as in cluster/control/takeovers.py: Paxos, in which a machine may forget its votes.
 *
 * Machines 0 and 1 each propose another move. Any step may wait for any time, and a proposer may give up. One
 * folder may be emptied. Its host then takes in the votes of enough others, before it votes again.
 *
 * A proposer that carried nothing on may withdraw its ballot, which any machine may then hear of at any time. So may one
 * that every machine has promised. A host that knows of a decision votes no more, and one that forgets it tells nobody.
 *
 * A decision that only its proposer knew is lost with that folder, and another may follow. The model assumes, and does not
 * show, that a host does nothing lasting on a decision before another has heard of it. From then on it must never change.
 */

#ifndef N
#define N 3
#endif
#ifndef BALLOTS
#define BALLOTS  3
#endif
#define NOBODY   N
#define ALL      ((1 << N) - 1)
#define MAJORITY (N / 2 + 1)
#define BIT(i)   (1 << (i))
#define HAS(set, i) (((set) >> (i)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* On each machine's disk */
byte promised[N], accepted[N], move[N];

/* Each proposer */
byte ballot[2], answered[2], latest[2], its_move[2];
bool accepting[2], carried[2], announced[2];
byte withdrawn;
byte knows; /* the machines that have heard of the decision */
bool told;  /* one has heard of it from another */

byte ballots, decided, emptied = NOBODY, heard;
bool lost_a_folder, waited;

#include "property.pml"
PROPERTY(one_move);
PROPERTY(never_decided); /* false, and checked only to show that a move can be decided */

#define LATER(i, b) (accepted[i] > (b) || (accepted[i] == (b) && !move[i]))

#ifdef WITHDRAW_ANY
#define OWN_MOVE(p) true
#else
#define OWN_MOVE(p) !carried[p]
#endif

#ifdef NO_MAJORITY
#define ENOUGH(p) (COUNT(answered[p]) >= MAJORITY - 1)
#else
#define ENOUGH(p) (COUNT(answered[p]) >= MAJORITY)
#endif

#ifdef BREAK_A_PROMISE
#define KEEPS(i, p) true
#else
#define KEEPS(i, p) (ballot[p] >= promised[i])
#endif

#ifdef IGNORE_THE_ACCEPTED
#define CARRIES_ON(i, p) false
#else
#define CARRIES_ON(i, p) LATER(i, latest[p])
#endif

#ifdef WITHDRAW_BY_MAJORITY
#define EVERYONE(p) ENOUGH(p)
#elif defined(OVERRULE_A_SILENT_PROPOSER)
#define EVERYONE(p) ((answered[p] | BIT(1 - p)) == ALL)
#elif defined(OVERRULE_A_SILENT_VOTER)
#define EVERYONE(p) ((answered[p] | BIT(2)) == ALL)
#else
#define EVERYONE(p) (answered[p] == ALL)
#endif

/* The first to know of a decision. With the switch it is a voter that has promised nothing later, and never a proposer. */
#ifdef TELL_A_VOTER_FIRST
#define FIRST(p) 2
#else
#define FIRST(p) p
#endif

#ifdef ANNOUNCE_LATE
#define MAY_ANNOUNCE(p) true
#else
#define MAY_ANNOUNCE(p) (promised[FIRST(p)] == ballot[p])
#endif

#ifdef VOTE_WHEN_DECIDED
#define UNDECIDED(i) true
#else
#define UNDECIDED(i) !HAS(knows, i)
#endif

#ifdef STALE_WORD
#define WORD_GOES_ROUND decided
#else
#define WORD_GOES_ROUND knows
#endif

#ifdef NO_WAIT
#define MAY_ASK true
#else
#define MAY_ASK waited
#endif

inline give_up(p) { ballot[p] = 0; answered[p] = 0; latest[p] = 0; its_move[p] = 0; accepting[p] = false; carried[p] = false; announced[p] = false }

inline promise(i, p) {
    promised[i] = ballot[p]; answered[p] = answered[p] | BIT(i);
    if
    :: CARRIES_ON(i, p) -> latest[p] = accepted[i]; carried[p] = (move[i] != 0); its_move[p] = (move[i] -> move[i] : p + 1)
    :: else
    fi
}

inline accept(i, p) {
    promised[i] = MAX(promised[i], ballot[p]); accepted[i] = ballot[p]; move[i] = its_move[p];
    answered[p] = answered[p] | BIT(i)
}

inline learn(i) {
    heard = heard | BIT(i);
#ifndef LEARN_NOTHING
    promised[emptied] = MAX(promised[emptied], promised[i]);
    move[emptied] = (LATER(i, accepted[emptied]) -> move[i] : move[emptied]);
    accepted[emptied] = MAX(accepted[emptied], accepted[i])
#endif
}

inline hear_withdrawal(i) { promised[i] = MAX(promised[i], withdrawn); accepted[i] = withdrawn; move[i] = 0 }

inline lose(i) {
    lost_a_folder = true; emptied = i; promised[i] = 0; accepted[i] = 0; move[i] = 0; knows = knows & ~BIT(i);
    if
    :: i < 2 -> give_up(i % 2)
    :: else
    fi
}

#define ASKED(i, p) (i < N && i != emptied && ballot[p] && !HAS(answered[p], i) && UNDECIDED(i))
#define VOTES(i, p) \
    :: d_step { ASKED(i, p) && !accepting[p] && ballot[p] > promised[i] -> promise(i, p) } \
    :: d_step { ASKED(i, p) && accepting[p] && KEEPS(i, p) -> accept(i, p) }

#define STEPS_OF(i) \
    VOTES(i, 0) VOTES(i, 1) \
    :: d_step { i < N && withdrawn && withdrawn >= accepted[i] -> hear_withdrawal(i) } \
    :: d_step { i < N && WORD_GOES_ROUND && !HAS(knows, i) -> knows = knows | BIT(i); told = true } \
    :: d_step { i < N && !lost_a_folder -> lose(i) } \
    :: d_step { i < N && emptied != NOBODY && emptied != i && MAY_ASK && !HAS(heard, i) -> learn(i) }

#define PROPOSES(p) \
    :: d_step { p != emptied && ballots < BALLOTS -> give_up(p); ballots++; ballot[p] = ballots; its_move[p] = p + 1 } \
    :: d_step { !accepting[p] && ballot[p] && ENOUGH(p) -> accepting[p] = true; answered[p] = 0 } \
    :: d_step { \
           accepting[p] && ENOUGH(p) && MAY_ANNOUNCE(p) -> check(one_move, !(knows || told) || decided == its_move[p]); \
           decided = its_move[p]; announced[p] = true; knows = knows | BIT(FIRST(p)) \
       } \
    :: d_step { !accepting[p] && ballot[p] && EVERYONE(p) -> withdrawn = MAX(withdrawn, ballot[p]); give_up(p) } \
    :: d_step { accepting[p] && !announced[p] && OWN_MOVE(p) -> withdrawn = MAX(withdrawn, ballot[p]); give_up(p) }

active proctype Machines() {
    do
    STEPS_OF(0)
    STEPS_OF(1)
    STEPS_OF(2)
    STEPS_OF(3)
    PROPOSES(0)
    PROPOSES(1)

    /* An answer counts only for as long as a new host listens. */
    :: d_step {
           emptied != NOBODY && !waited && !heard -> waited = true;
           answered[0] = answered[0] & ~BIT(emptied); answered[1] = answered[1] & ~BIT(emptied)
       }
    :: d_step { COUNT(heard) > N - MAJORITY -> emptied = NOBODY; heard = 0 }
#ifdef ONLY
    :: d_step { check(never_decided, !decided) }
#endif
    od
}
