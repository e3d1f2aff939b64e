/*
 * How a host joins a run of N machines, as in cluster/host/join.py and cluster/host/majority.py.
 *
 * It follows machine 0: its clock with -DCLOCK, and otherwise its ledger and mirror. Every machine stores machine 0's
 * reservation. Any step may wait for any time, which covers pauses, partitions and dead machines. Any host may restart,
 * or all at once. One folder at a time may go back to any earlier contents, or to none. It is old until its host has joined.
 */

#ifndef N
#define N 3
#endif
#ifndef LOSSES
#define LOSSES 2  /* of a folder */
#endif
#ifndef STARTS
#define STARTS 2  /* of machine 0, after the first */
#endif
#ifndef LAST
#define LAST 2    /* the highest limit, and the most choices of a mirror */
#endif
#define CHOICES  LAST
#define WRITES   1
#define NOBODY   N
#define MAJORITY (N / 2 + 1)
#define OTHERS(i) (((1 << N) - 1) & ~(1 << (i)))
#define HAS(set, i) (((set) >> (i)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* On each machine's disk */
byte limit[N];  /* machine 0 uses no later time */
byte choice[N]; /* which of `holder` has its mirror; 0 for none */
byte writes[N]; /* of its ledger: its own disk, or a mirror */

byte holder[CHOICES + 1], choices;
byte old = NOBODY, losses, starts;
byte serving = (1 << N) - 1;

/* Machine 0's host */
byte acks, usable, clock = 1, mirror = NOBODY;
bool asking;

/* What machine 0 has heard while it joins, and the same for the host of an old folder */
byte heard[2], heard_limit[2], heard_choice[2];
bool waited;

/* The truth */
byte used, confirmed;
bool all_stopped;
bool refilling; /* a folder that has lost a mirror's writes counts as old until there is a complete mirror again */

#include "property.pml"
PROPERTY(time_is_new);
PROPERTY(nothing_lost);
PROPERTY(never_back); /* false, and checked only to show that all can start at once */

#ifdef HEAR_A_MAJORITY
#define ENOUGH (MAJORITY - 1)
#else
#define ENOUGH (N == 1 -> 0 : N - MAJORITY + 1)
#endif

#ifdef ONE_ACK
#define RECORDED (N == 1 || acks)
#else
#define RECORDED (COUNT(acks) + 1 >= MAJORITY)
#endif

#ifdef ANSWER_ONLY_WHEN_SERVING
#define ANSWERS(i) HAS(serving, i)
#else
#define ANSWERS(i) true
#endif

#if defined(CLOCK) || defined(SKIP_THE_HOLDER)
#define HOLDER_HEARD true
#else
#define HOLDER_HEARD (heard[0] == OTHERS(0) || (heard_choice[0] && HAS(heard[0], holder[heard_choice[0]])))
#endif

#ifdef NO_WAIT
#define MAY_ASK true
#else
#define MAY_ASK (waited || heard[1] == OTHERS(old))
#endif

inline forget(k) { heard[k] = 0; heard_limit[k] = 0; heard_choice[k] = 0 }

inline hear(k, i) {
    heard[k] = heard[k] | (1 << i);
    heard_limit[k] = MAX(heard_limit[k], limit[i]);
    heard_choice[k] = MAX(heard_choice[k], choice[i])
}

inline stop_0() {
    starts++; serving = serving & ~1; acks = 0; usable = 0; clock = 0; mirror = NOBODY; asking = false;
    forget(0); heard_limit[0] = limit[0]; heard_choice[0] = choice[0]
}

inline ask() { asking = true; acks = 0 }

inline go_back(i) {
    losses++; old = i; serving = serving & ~(1 << i);
    do
    :: limit[i] > 0 -> limit[i]--
    :: choice[i] > 0 -> choice[i]--
    :: writes[i] > 0 -> writes[i]--; refilling = i != 0
    :: break
    od
}

/* What involves machine i, which is not 0. */
#define STEPS_OF(i) \
    :: d_step { i < N && asking && !HAS(acks, i) -> limit[i] = limit[0]; choice[i] = choice[0]; acks = acks | (1 << i) } \
    :: d_step { i < N && !HAS(serving, 0) && !HAS(heard[0], i) && ANSWERS(i) -> hear(0, i); restore_from(i) } \
    :: d_step { i < N && old != NOBODY && old != 0 && old != i && !HAS(heard[1], i) && ANSWERS(i) -> hear(1, i) } \
    :: atomic { i < N && old == NOBODY && losses < LOSSES -> go_back(i) } \
    MIRROR_STEPS(i)

inline restore_from(i) { writes[0] = MAX(writes[0], writes[i]) }

#ifdef CLOCK
#define MIRROR_STEPS(i)
#else
#define MIRROR_STEPS(i) \
    :: d_step { i < N && HAS(serving, 0) && !asking && choices < CHOICES && mirror != i -> choose(i) }
#endif

/* A later choice has a higher epoch, since the epoch starts with a time that was reserved first. */
inline choose(i) {
#ifndef RECORD_BEFORE_COPYING
    writes[i] = writes[0];
#endif
    choices++; holder[choices] = i; choice[0] = choices; ask();
#ifdef USE_BEFORE_RECORDED
    mirror = i
#else
    mirror = NOBODY
#endif
}

active proctype Machines() {
    do
    STEPS_OF(1)
    STEPS_OF(2)
    STEPS_OF(3)
    STEPS_OF(4)

    :: d_step {
           asking && RECORDED -> asking = false; acks = 0; usable = limit[0];
           mirror = (choice[0] -> holder[choice[0]] : NOBODY)
       }

#ifdef CLOCK
    /* The limit may also come down, to any time that is not used yet. */
    :: d_step { HAS(serving, 0) && !asking && limit[0] < LAST -> limit[0]++; ask() }
    :: d_step {
           HAS(serving, 0) && !asking && limit[0] > clock -> limit[0]--; ask();
#ifndef KEEP_THE_HIGHER_LIMIT
           usable = limit[0]
#endif
       }
#ifdef USE_BEFORE_RECORDED
    :: d_step { HAS(serving, 0) && clock <= limit[0] -> check(time_is_new, clock > used); used = clock; clock++ }
#else
    :: d_step { HAS(serving, 0) && clock <= usable -> check(time_is_new, clock > used); used = clock; clock++ }
#endif
#else
    :: d_step { HAS(serving, 0) && writes[0] < WRITES -> writes[0]++ }
    :: d_step { mirror != NOBODY -> writes[mirror] = writes[0]; confirmed = writes[0]; refilling = false }
#endif

    /* Machine 0 restarts, and joins. */
    :: d_step { starts < STARTS -> stop_0() }
    :: d_step { starts < STARTS && !all_stopped -> stop_0(); serving = 0; all_stopped = true; forget(1) }
    :: atomic { N > 1 && starts < STARTS && old == NOBODY && losses < LOSSES && !refilling -> go_back(0); stop_0() }
    :: d_step {
           !HAS(serving, 0) && COUNT(heard[0]) >= ENOUGH && HOLDER_HEARD ->
           check(nothing_lost, writes[0] >= confirmed);
#ifdef ONLY
           check(never_back, !all_stopped);
#endif
           limit[0] = heard_limit[0]; choice[0] = heard_choice[0]; clock = limit[0] + 1;
           serving = serving | 1; old = (old == 0 -> NOBODY : old); forget(0)
       }

    /* The hosts of whole folders learn nothing that matters, so they join together. */
    :: d_step { ANSWERS(0) -> serving = serving | (OTHERS(0) & ~(1 << old)) }

    /* Another host with an old folder joins. Once it has waited, no answer of its earlier incarnation counts. */
    :: d_step { old != NOBODY && old != 0 && !waited && !heard[1] -> waited = true; acks = acks & ~(1 << old) }
    :: d_step { old != NOBODY && old != 0 && !HAS(heard[1], 0) && ANSWERS(0) -> hear(1, 0) }
    :: d_step {
           old != NOBODY && old != 0 && COUNT(heard[1]) >= ENOUGH && MAY_ASK ->
#ifndef LEARN_NOTHING
           limit[old] = MAX(limit[old], heard_limit[1]); choice[old] = MAX(choice[old], heard_choice[1]);
#endif
           serving = serving | (1 << old); old = NOBODY; waited = false; forget(1)
       }
    od
}
