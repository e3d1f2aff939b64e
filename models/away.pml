/*
 * When a site may answer, as in cluster/clock/right_to_serve.py and cluster/host/grants.py.
 *
 * A pair is open at a site on each of two machines. Either machine may be paused at any moment, and any heartbeat may
 * be late or lost. A machine that has heard nothing for PATIENCE of wall time goes on alone, past the pair's end.
 * Wall clocks run alike, but are never compared.
 *
 * The host of machine 1 may restart. The new one first gathers, then knows where it starts, and only then acts. A machine
 * whose grant has run out is taken to have been away: one that was there throughout has gone on past the end itself.
 */

#define PATIENCE 2
#define LAST     4
#define OTHER    (1 - i)

mtype = { ACTING, GATHERING, STARTED };

byte wall;

/* For each machine */
byte heard[2];    /* when its bridge last heard the other */
bool alone[2];    /* it has gone on without the other */
bool past[2];     /* its simulated time is past the pair's end */
byte until[2];    /* its grant from the other */
bool must_pass[2];
bool has_read[2]; /* a client's use */
bool allowed[2];  /* that use may be carried out */
bool too_late[2]; /* it was sent after the other site had gone past the end */
mtype host[2] = ACTING;
bool restarted;

/* A heartbeat on its way to each machine */
bool flying[2], says_past[2], says_gathering[2];
byte sent[2], grant[2];

#include "property.pml"
PROPERTY(no_late_use);
PROPERTY(never_used); /* false, and checked only to show that a use can succeed */

#ifdef TIME_FROM_ARRIVAL
#define START(i) wall
#else
#define START(i) sent[i]
#endif

#ifdef NO_GRANTS
#define GRANTED(i) true
#elif defined(GIVE_UP_ON_THE_PEER)
#define GRANTED(i) (wall < until[i] || alone[i])
#else
#define GRANTED(i) (wall < until[i])
#endif

#ifdef ASK_BEFORE_READING
#define HAS_READ(i) true
#else
#define HAS_READ(i) has_read[i]
#endif

#ifdef GRANT_IN_FULL
#define LEFT(i) PATIENCE
#else
#define LEFT(i) (alone[i] || heard[i] + PATIENCE < wall -> 0 : heard[i] + PATIENCE - wall)
#endif

#ifdef TRUST_A_NEW_HOST
#define KNOWS_PAST(i) (past[i] && host[i] == ACTING)
#else
#define KNOWS_PAST(i) (past[i] && host[i] != GATHERING) /* it starts after all that its machine has done */
#endif

#ifdef TRUST_A_GATHERING_HOST
#define COUNTS(i) true
#else
#define COUNTS(i) (wall < until[i] || !says_gathering[i])
#endif

active [2] proctype Machine() {
    byte i = _pid;
    do
    :: d_step { wall < LAST -> wall++ }

    :: d_step { heard[i] = wall; alone[i] = false }
    :: d_step { wall >= heard[i] + PATIENCE -> alone[i] = true }
    :: d_step { host[i] == ACTING && (alone[i] || must_pass[i]) -> past[i] = true }

    :: d_step { i == 1 && !restarted -> restarted = true; host[i] = GATHERING; heard[i] = wall; alone[i] = false }
    :: d_step { host[i] != ACTING -> host[i] = (host[i] == GATHERING -> STARTED : ACTING) }

    :: d_step {
           flying[OTHER] = true; sent[OTHER] = wall; grant[OTHER] = LEFT(i);
           says_past[OTHER] = KNOWS_PAST(i); says_gathering[OTHER] = (host[i] == GATHERING)
       }
    :: d_step {
           flying[i] && START(i) + grant[i] > wall && COUNTS(i) ->
#ifndef NO_CATCHING_UP
           must_pass[i] = must_pass[i] || (until[i] <= wall && says_past[i]);
#endif
           until[i] = START(i) + grant[i];
           flying[i] = false; sent[i] = 0; grant[i] = 0; says_past[i] = false; says_gathering[i] = false
       }

    :: d_step { i == 0 && !has_read[i] -> has_read[i] = true; too_late[i] = past[OTHER] }
    :: d_step { i == 0 && HAS_READ(i) && GRANTED(i) && (past[i] || !must_pass[i]) -> allowed[i] = true }
    :: d_step {
           allowed[i] && has_read[i] && !past[i] -> check(no_late_use, !too_late[i]);
#ifdef ONLY
           check(never_used, false)
#endif
       }
    od
}
