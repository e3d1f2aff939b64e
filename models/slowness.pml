/*
 * Which machines the leader relieves for being slow. The code is in cluster/decisions/slowness.py.
 *
 * This is a model of the policy alone. That a handover loses nothing, whenever it comes, is shown by copies.pml.
 *
 * A machine lags for one of three reasons, which the leader cannot tell apart: it has a *fault*, it has a *quota* and
 * runs nodes, or it runs the one *hot* shard that is too much for any machine. The first two are chosen at the start
 * and stay, but any machine may die. Time is left out, so a probation is any span in which a machine does not lag.
 */

#define N 5
#ifndef DEATHS
#define DEATHS 2
#endif
#define ALL        ((1 << N) - 1)
#define BIT(i)     (1 << (i))
#define HAS(set, i) (((set) >> (i)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))

/* Each of these is a set of machines. */
byte faults, quotas, hot, alive = ALL;
byte running = ALL; /* those that have nodes */
byte slow;          /* by the map */
byte once, twice;   /* those that have had so many slowdowns */
byte even_idle;     /* those that have been seen to lag with no nodes */

byte moves, hot_moves, deaths;

#include "property.pml"
PROPERTY(three_copies);  /* slowness never costs a copy */
PROPERTY(fair);          /* nothing moves if most machines lag from the start */
PROPERTY(load_settles);  /* the hot shard moves only a few times */
PROPERTY(no_see_saw);    /* and so do all other nodes */
PROPERTY(is_relieved);   /* a machine that alone has a fault does not keep its nodes */

#define LAGGING (alive & (faults | (quotas & running) | hot))

#ifdef TRUST_THE_RECOVERED
#define SUSPECTS slow
#else
#define SUSPECTS (slow | (once & ~even_idle))
#endif

#if defined(FIXED_LIMIT)
#define MOST_ARE_QUICK true
#elif defined(NEVER_JUDGE)
#define MOST_ARE_QUICK false
#else
#define MOST_ARE_QUICK (2 * COUNT(alive & ~LAGGING & ~SUSPECTS) > COUNT(alive))
#endif

#ifdef RELIEVE_THE_NEEDED
#define RELIEVED (slow & alive)
#else
#define RELIEVED (COUNT(alive & ~slow) >= 3 -> slow & alive : 0)
#endif

#ifdef ALWAYS_GIVE_BACK
#define IS_OWED(m) true
#else
#define IS_OWED(m) !HAS(twice, m)
#endif

#define FIT (alive & ~RELIEVED)

#ifdef ANY_HEIR
#define HEIRS FIT
#else
#define HEIRS ((FIT & ~once) -> FIT & ~once : FIT)
#endif

#define HAND_OVER(m, heir) \
    :: d_step { \
        HAS(RELIEVED & running, m) && HAS(HEIRS, heir) -> \
        moves++; running = running & ~BIT(m) | BIT(heir); \
        if :: HAS(hot, m) -> hot = BIT(heir); hot_moves++ :: else fi; \
        check(fair, deaths || 2 * COUNT(faults) < N); \
        check(load_settles, deaths || faults || quotas || hot_moves < N); \
        check(no_see_saw, deaths || hot || COUNT(faults | quotas) > 1 || moves <= 2); \
        moves = (moves > 3 -> 3 : moves); hot_moves = (hot_moves > N -> N : hot_moves) \
    }

#define FOR_MACHINE(m) \
    :: d_step { \
        HAS(LAGGING & ~slow, m) && MOST_ARE_QUICK -> \
        slow = slow | BIT(m); twice = twice | (once & BIT(m)); once = once | BIT(m); even_idle = even_idle & ~BIT(m) \
    } \
    :: d_step { HAS(slow & LAGGING & ~running & ~even_idle, m) -> even_idle = even_idle | BIT(m) } \
    :: d_step { \
        HAS(slow & alive & ~LAGGING, m) -> slow = slow & ~BIT(m); running = running | (IS_OWED(m) -> BIT(m) : 0) \
    } \
    :: d_step { /* the share that it gets back may be the hot shard */ \
        HAS(slow & alive & ~LAGGING & ~running, m) && IS_OWED(m) && hot -> \
        slow = slow & ~BIT(m); running = running | BIT(m); hot = BIT(m) \
    } \
    HAND_OVER(m, (m + 1) % N) HAND_OVER(m, (m + 2) % N) HAND_OVER(m, (m + 3) % N) HAND_OVER(m, (m + 4) % N)

#define DIES(m) \
    :: d_step { \
        deaths < DEATHS && HAS(alive, m) -> deaths++; alive = alive & ~BIT(m); \
        check(three_copies, COUNT(FIT) >= 3) \
    }

init {
    select(faults : 0 .. ALL);
    if :: quotas = 0 :: quotas = 1 :: quotas = 3 fi;
    if :: hot = 0 :: hot = 1 :: hot = 16 fi;
    do
    FOR_MACHINE(0) FOR_MACHINE(1) FOR_MACHINE(2) FOR_MACHINE(3) FOR_MACHINE(4)
    :: else -> /* the leader has nothing left to decide */
        check(is_relieved, deaths || quotas || hot || COUNT(faults) != 1 || !(faults & running));
        check(three_copies, COUNT(FIT) >= 3);
        if DIES(0) DIES(1) DIES(2) DIES(3) DIES(4) fi
    od
}
