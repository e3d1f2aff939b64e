/*
 * How one link hands its own pairs to circuits, as in protocol/circuit/link_pairs.py. tests/test_models.py runs it.
 *
 * circuit.pml takes for granted that a circuit's try names one link pair at both sides of a link, that a side takes
 * it up once at most, and that it never does so after it has said that the try is lost. This model shows that claims
 * keep all of that, whatever the switch does.
 *
 * The link makes two pairs, for two circuits with two tries each. Side 0 claims. Either side may load a half or not,
 * drop it at any time, and crash. A message that has been sent may be read at any later time, any number of times,
 * or never.
 */

#define me        _pid
#define TRY(c, t) (2 * (c) + (t))
#define AT(try)   (4 * me + (try))
#define FAR(try)  (4 * (1 - me) + (try))
#define HALF(p)   half[2 * me + (p)]

#define UNMADE    0
#define UNCLAIMED 1
#define GONE      2

byte half[4];
byte claims[8];   /* that a side has been sent, by try: a bit for each link pair */
byte next_try[4]; /* by side and circuit */
bool heard[8];    /* the side has dealt with that try's claim */
bool restarted[2];

/* Ground truth, which no node reads. */
byte took[8];     /* the link pair, plus one */
bool said_lost[8];
bool given[4];

#include "property.pml"
PROPERTY(same_link_pair);
PROPERTY(one_owner);
PROPERTY(taken_once);
PROPERTY(lost_stays_lost);
PROPERTY(never_shared); /* false: both circuits get a pair, at both sides */

inline take(try, p) {
    check(same_link_pair, !took[FAR(try)] || took[FAR(try)] == p + 1);
    check(one_owner, !given[2 * me + p] && (!given[2 * (1 - me) + p] || took[FAR(try)] == p + 1));
    check(taken_once, !took[AT(try)]);
    check(lost_stays_lost, !said_lost[AT(try)]);
    took[AT(try)] = p + 1; given[2 * me + p] = true;
#ifndef CLAIM_AGAIN
    HALF(p) = GONE;
#endif
#ifdef ONLY
    check(never_shared, !(took[0] && took[2] && took[4] && took[6]));
#endif
}

/* A side that has taken a try up may have passed a lease on through it. */
inline say_lost(try) { check(lost_stays_lost, !took[AT(try)]); said_lost[AT(try)] = true }

#ifdef BOTH_SIDES_CLAIM
#define CLAIMS true
#else
#define CLAIMS (me == 0)
#endif
#ifdef CIRCUIT_OUTLIVES_RESTART
#define KNOWS_CIRCUITS true
#else
#define KNOWS_CIRCUITS (!restarted[me])
#endif
#define MAY_CLAIM(c, p) (CLAIMS && KNOWS_CIRCUITS && HALF(p) == UNCLAIMED && next_try[2 * me + c] < 2)

hidden byte number, meant;

inline claim(c, p) {
    number = TRY(c, next_try[2 * me + c]); next_try[2 * me + c]++;
    take(number, p);
    claims[FAR(number)] = claims[FAR(number)] | 1 << p
}

#ifdef ANSWER_EVERY_COPY
#define MAY_HEAR(try, p) (KNOWS_CIRCUITS && claims[AT(try)] >> p & 1)
#else
#define MAY_HEAR(try, p) (KNOWS_CIRCUITS && claims[AT(try)] >> p & 1 && !heard[AT(try)])
#endif

inline hear(try, p) {
    heard[AT(try)] = true; meant = p;
#ifdef CLAIM_NAMES_NO_PAIR
    meant = HALF(0) != UNCLAIMED;
#endif
    if
    :: HALF(meant) == UNCLAIMED -> take(try, meant)
    :: else -> say_lost(try)
    fi
}

#define FOR_PAIR(p) \
    :: d_step { HALF(p) == UNMADE -> HALF(p) = UNCLAIMED } \
    :: d_step { HALF(p) != GONE -> HALF(p) = GONE } \
    :: d_step { MAY_CLAIM(0, p) -> claim(0, p) } \
    :: d_step { MAY_CLAIM(1, p) -> claim(1, p) } \
    :: d_step { MAY_HEAR(0, p) -> hear(0, p) } \
    :: d_step { MAY_HEAR(1, p) -> hear(1, p) } \
    :: d_step { MAY_HEAR(2, p) -> hear(2, p) } \
    :: d_step { MAY_HEAR(3, p) -> hear(3, p) }

active [2] proctype Side() {
    do
    FOR_PAIR(0)
    FOR_PAIR(1)
#ifdef ANSWER_BEFORE_CLAIM  /* a swap's result has overtaken its claim */
    :: d_step { claims[AT(0)] && !heard[AT(0)] -> say_lost(0) }
#endif
#ifdef ANSWER_AFTER_RESTART
    :: d_step { claims[AT(0)] && restarted[me] -> say_lost(0) }
#endif
    :: d_step {
           !restarted[me] ->
           restarted[me] = true; next_try[2 * me] = 0; next_try[2 * me + 1] = 0;
           for (number : 0 .. 3) { heard[AT(number)] = false }
           for (number : 0 .. 1) { HALF(number) = (HALF(number) == UNMADE -> UNMADE : GONE) }
           skip
       }
    od
}
