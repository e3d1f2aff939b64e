/*
 * One circuit over two ends and two relays, as in protocol/circuit/. tests/test_models.py runs it.
 *
 *     sequencer --link 0-- relay --link 1-- relay --link 2-- follower
 *         port 0          1     2          3     4          5
 *
 * Each port has TRIES halves, and each half is a process. The policy is any policy: a relay may swap any two halves
 * that it holds, one from each side, or drop any, at any time or never. Closing the circuit is one such behaviour.
 *
 * A message that has been sent stays in its receiver's `inbox`, and may be read at any later time, any number of
 * times, or never: that is loss, duplication and reordering. Time may pass between any two steps, and each reading of
 * a clock may be off by ERROR either way.
 *
 * A node answers a result for a try that it does not know with a discard. So wherever it forgets a try before the
 * horizon, the model sends that discard at once.
 *
 * Heralds are left out, so a node may use a half whatever the other side of the link did. So are segments that carry
 * no lease, which only inform the policy. The sequencer's try stands for the pair's identity. A `late` swap is one
 * whose time stamp leaves a pair no time for its hold.
 *
 * With one try, the model has time, restarts of every node and the ledger. With -DTRIES=2, it has none of those but
 * for crashes of relays, and only the first relay's outcome varies.
 *
 * The pairs are `leased`, or with -DCONFIRMED open only with the other end's confirm.
 *
 * -DPURIFY adds one step of purification to that. Any node but the follower may lead it, on any side. Its partner is
 * whichever node the step finds with both halves unswapped, even an end that has leased them. The bits may agree or not,
 * and a step always flips the correction.
 */

#ifndef TRIES
#define TRIES 1
#endif
#define TIMED (TRIES == 1)

/* True time runs from 0 to LAST. A lease expires at 1 or 2, and no relay needs a swap record after HORIZON. */
#define ERROR      1
#define LAST       2
#define RELAY_FADE 1
#ifdef LEASE_PAST_HORIZON
#define HORIZON 1
#else
#define HORIZON 2
#endif

/* The clock readings that are worst for the properties. */
#ifdef USER_TRUSTS_CLOCK
#define BEFORE_CLOSE(expiry) (now - ERROR < (expiry))
#else
#define BEFORE_CLOSE(expiry) (now - ERROR < (expiry) - ERROR)
#endif
#ifdef HOLDER_TRUSTS_CLOCK
#define PAST(expiry) (now + ERROR >= (expiry))
#else
#define PAST(expiry) (now + ERROR >= (expiry) + ERROR)
#endif

#define me         _pid
#define PORT(h)    ((h) / TRIES)
#define TRY(h)     ((h) % TRIES)
#define AT(port, try) ((port) * TRIES + (try))
#define FACING(h)  AT(PORT(h) ^ 1, TRY(h))
#define END        (PORT(me) == 0 || PORT(me) == 5)
#define SITE       (PORT(me) == 5)  /* 0 for the sequencer and 1 for the follower */
#define FAR(try)   AT(5 - PORT(me), try)
#define UPSTREAM   (PORT(me) == 1 || PORT(me) == 3)
#define H          half[me]
#define IN         inbox[me]
#define MIN(a, b)  ((a) < (b) -> (a) : (b))

#define HELD      0  /* or not loaded yet */
#define GONE      1
#define SWAPPED   2  /* the relay has a swap record */
#define LEASED    2
#define COMMITTED 3

/* With expiry 0, there is no lease. */
typedef Inbox { unsigned expiry : 2; unsigned far : 1; unsigned correction : 1; unsigned late : 1; unsigned discard : 1 }
typedef Half { unsigned state : 2; unsigned expiry : 2; unsigned far : 1; unsigned correction : 1; unsigned late : 1; unsigned passed : 1 }

Inbox inbox[6 * TRIES];
Half half[6 * TRIES];
Inbox confirm[6 * TRIES];  /* for an end's half: sent on the commit, or in answer to a query */
byte now;

#define WRITTEN   0  /* the request is on the sequencer's disk */
#define AGREED    1
#define RESTORING 2  /* the follower has lost its disk, and the sequencer may not know */
byte ledger = (TIMED -> WRITTEN : AGREED);
bool restarted[2];
bool heard[2];      /* that the other end has restarted */
byte leases_end[2]; /* its answer */

/* Ground truth, which no node reads. */
byte joined[6 * TRIES];  /* the half that this one was swapped with, or 0 if none or if either was spoilt */
bit pauli[6 * TRIES];    /* that swap's outcome */
bool kept[6 * TRIES];    /* an end's memory holds the leased half */
bool reloaded[6 * TRIES];
#ifdef CONFIRMED
bool had_commit[6 * TRIES];
#endif
bool crashed;

#ifdef PURIFY
#define NOBODY 255
byte leader = NOBODY, partner = NOBODY;  /* the halves that the two nodes keep */
byte step_at = NOBODY;                   /* the half that the step has come to */
bool answered;                           /* the partner has said that the bits agree */
bool waiting;                            /* the leader has not read that */
bool agreed;                             /* ground truth */
#ifdef USE_WHILE_WAITING
#define READY(h) true
#else
#define READY(h) (!waiting || (h) != leader)
#endif
#ifdef ONLY_LEADER_TURNS
#define TURN (me == leader)
#else
#define TURN (me == leader || me == partner)
#endif
#else
#define READY(h) true
#define TURN     0
#endif

#include "property.pml"
PROPERTY(really_joined);    /* a pair that is used is made of fresh halves, and both ends mean the same two */
PROPERTY(right_correction);
PROPERTY(other_end_has_it);
PROPERTY(other_end_knows);  /* the other end of a CONFIRMED pair has had the commit */
PROPERTY(accepted);         /* the request is on both disks */
PROPERTY(on_its_way);       /* with no crash, the commit reaches the other end too, unless a message is lost or late */
PROPERTY(rightly_purified); /* a step on the pair's halves was made at both its nodes, and their bits agreed */
PROPERTY(never_purified);   /* false: a pair is used that a step across a swap has purified */
PROPERTY(never_used);       /* false, and checked only to show that the others are not true for want of a use */
PROPERTY(never_rebuilt);    /* false: a pair is used although a try on its middle link was discarded */

hidden byte first, second, last, other, each;

#define EMPTY(box) box.expiry = 0; box.far = 0; box.correction = 0; box.late = 0; box.discard = 0

/* Nothing that a half that is gone remembers or is sent makes a difference. Dropping it saves states. */
inline forget(h) {
    half[h].state = GONE; half[h].expiry = 0; half[h].far = 0; half[h].correction = 0; half[h].late = 0;
    half[h].passed = 0; EMPTY(inbox[h]); EMPTY(confirm[h])
}

inline release() { kept[me] = false; forget(me) }

inline send_discard(h) { inbox[FACING(h)].discard = half[FACING(h)].state != GONE }

#define SEND(box, to, its_expiry, its_far, its_correction, its_late) \
    if \
    :: half[to].state != GONE -> \
        box[to].expiry = its_expiry; box[to].far = its_far; \
        box[to].correction = its_correction; box[to].late = its_late \
    :: else \
    fi

/* Relays */

#ifdef ACT_ON_FADED
#define FRESH true
#else
#define FRESH (now < RELAY_FADE)
#endif
#define BESIDE(try) AT((UPSTREAM -> PORT(me) + 1 : PORT(me) - 1), try)
#define PARTNER     BESIDE(H.far)
#define MAY_SWAP(try) (UPSTREAM && H.state == HELD && half[BESIDE(try)].state == HELD && FRESH && READY(me) && READY(BESIDE(try)))

inline swap(try, outcome, is_late) {
    other = BESIDE(try);
    H.state = SWAPPED; H.far = try; H.correction = outcome; H.late = is_late;
    half[other].state = SWAPPED; half[other].far = TRY(me); half[other].correction = outcome; half[other].late = is_late;
    if
    :: now < RELAY_FADE && !reloaded[me] && !reloaded[other] -> joined[me] = other; joined[other] = me
    :: else
    fi;
    pauli[me] = outcome; pauli[other] = outcome
}

inline pass_lease() {
    H.passed = true;
    other = FACING(PARTNER);
    SEND(inbox, other, IN.expiry, IN.far, IN.correction ^ H.correction ^ TURN, IN.late | H.late)
}

inline forget_record() { other = PARTNER; forget(other); forget(me) }

#if defined(CLOSE_DROPS_RECORDS)
#define RECORD_DONE true
#elif defined(FORGET_AFTER_BOTH_LEASES)
#define RECORD_DONE (H.passed && half[PARTNER].passed)
#else
#define RECORD_DONE PAST(HORIZON)
#endif

inline crash_relay() {
    for (each : AT(PORT(me), 0) .. AT(PORT(me) + 1, TRIES - 1)) {
#ifdef RESUME_AFTER_RESTART
        reloaded[each] = reloaded[each] || half[each].state == SWAPPED;
        if
        :: reloaded[each] -> half[each].state = HELD; joined[each] = 0
        :: else
        fi
#else
        forget(each)
#endif
    }
    crashed = true
}

/* Ends */

#if defined(LEASE_BEFORE_AGREED)
#define LEDGER_ALLOWS (!SITE || ledger != RESTORING)
#elif defined(LEASE_WHILE_RESTORING)
#define LEDGER_ALLOWS (SITE || ledger != WRITTEN)
#else
#define LEDGER_ALLOWS (SITE -> ledger != RESTORING : ledger != WRITTEN)
#endif
#ifdef LEASE_AFTER_PEER_RESTARTED
#define MAY_LEASE (END && H.state == HELD && LEDGER_ALLOWS)
#else
#define MAY_LEASE (END && H.state == HELD && LEDGER_ALLOWS && !heard[SITE] && READY(me))
#endif

inline lease(until) {
    H.state = LEASED; H.expiry = until; kept[me] = true;
    SEND(inbox, FACING(me), until, TRY(me), 0, 0)
}

#if defined(OWN_CLOCK_DECIDES)
#define NO_PAIR(late) (late || now > 0)
#elif defined(ONE_END_DECIDES)
#define NO_PAIR(late) (late && SITE)
#else
#define NO_PAIR(late) (late)
#endif

inline commit(its_expiry, its_far, its_correction, its_late) {
    if
    :: NO_PAIR(its_late) -> release()
    :: else ->
#ifndef OWN_EXPIRY
        H.expiry = MIN(H.expiry, its_expiry);
#endif
        H.state = COMMITTED; H.far = its_far; H.correction = its_correction;
        SEND(confirm, FAR(H.far), H.expiry, TRY(me), H.correction, 0);
        IN.expiry = 0; IN.far = 0; IN.correction = 0;
#ifdef CONFIRMED
        had_commit[me] = true
#else
        EMPTY(confirm[me])
#endif
    fi
}

#if !defined(CONFIRMED)
#define HEARD_ENOUGH (H.state == COMMITTED)
#elif defined(FALL_BACK)  /* late in the window, an end does without the confirm */
#define HEARD_ENOUGH (H.state == COMMITTED && (confirm[me].expiry || now + 1 >= H.expiry))
#else
#define HEARD_ENOUGH (H.state == COMMITTED && confirm[me].expiry)
#endif

#define COMMIT(box, turn) commit(box.expiry, box.far, box.correction ^ turn, box.late)

#define IN_PAIR(h) (h == me || h == FACING(me) || h == first || h == FACING(first) || h == second || h == last)
#ifdef PURIFY
#define PURIFIED (IN_PAIR(leader) || IN_PAIR(partner))
#else
#define PURIFIED 0
#endif

/* The half stays, as if the application had only looked: one that it has used counts as kept for good. */
inline use() {
    first = joined[FACING(me)];
    second = (first -> joined[FACING(first)] : 0);
    last = FAR(H.far);
    check(really_joined, second && FACING(second) == last && !reloaded[me] && !reloaded[last]);
    check(right_correction, H.correction == (pauli[first] ^ pauli[second] ^ PURIFIED));
#ifdef PURIFY
    check(rightly_purified, !PURIFIED || (agreed && IN_PAIR(leader) && IN_PAIR(partner)));
#ifdef ONLY
    check(never_purified, !PURIFIED || partner == FACING(leader));
#endif
#endif
    check(other_end_has_it, kept[last]);
#ifdef CONFIRMED
    check(other_end_knows, had_commit[last]);
#endif
    check(accepted, ledger == AGREED);
    check(on_its_way, crashed || half[last].state != LEASED || inbox[last].expiry
          || (half[second].state == SWAPPED && (inbox[FACING(first)].expiry || half[first].state == SWAPPED)));
#ifdef ONLY
    check(never_used, false);
    check(never_rebuilt, TRIES == 1 || half[AT(PORT(first), 1 - TRY(first))].state != GONE || crashed)
#endif
}

#ifdef ANSWER_LEAVES_OUT_LEASES
#define COUNTED (H.state == COMMITTED)
#else
#define COUNTED (H.state >= LEASED)
#endif

#define HOLDS(h)      (half[h].state == HELD || (END && half[h].state == LEASED))
#define MAY_TAKE_STEP (step_at == me && HOLDS(me) && HOLDS(me ^ 1))

inline take_step() { partner = me; step_at = NOBODY; other = me ^ 1; kept[other] = false; forget(other) }

active [6 * TRIES] proctype Node() {
    do
    /* A cut-off, a failed swap, a missing herald, a policy's discard, or the end of the circuit. */
    :: d_step { H.state == HELD -> send_discard(me); forget(me) }
#ifdef USE_AFTER_DISCARD
    :: d_step { H.state == HELD -> send_discard(me) }
#endif
#ifdef LOAD_AGAIN
    :: d_step { H.state == GONE && END -> H.state = HELD; reloaded[me] = true }
#endif

    :: d_step { MAY_SWAP(0) -> swap(0, 0, 0) }
#if TIMED
    :: d_step { MAY_SWAP(0) -> swap(0, 1, 0) }
    :: d_step { MAY_SWAP(0) -> swap(0, 0, 1) }
#else
    :: d_step { MAY_SWAP(1) -> swap(1, PORT(me) == 1, 0) }
#endif
    :: d_step { !END && H.state == SWAPPED && IN.expiry && !H.passed -> pass_lease() }
    :: d_step { !END && H.state == SWAPPED && IN.discard -> other = PARTNER; send_discard(other); send_discard(me); forget_record() }
    :: d_step { !END && H.state == HELD && IN.discard -> send_discard(me); forget(me) }
#ifdef FORGET_AFTER_BOTH_LEASES
    :: d_step { !END && H.state == SWAPPED && RECORD_DONE -> send_discard(me); forget_record() }
#else
    :: d_step { !END && H.state == SWAPPED && RECORD_DONE -> forget_record() }
#endif
#ifdef CLEAR_THROUGH_RECORDS
    :: d_step { !END && H.state == SWAPPED -> send_discard(me) }
#endif
#ifdef ANSWER_AFTER_RESTART
    :: d_step { !END && H.state == GONE && crashed -> send_discard(me) }
#endif
    :: d_step { UPSTREAM && TRY(me) == 0 -> crash_relay() }

    :: d_step { MAY_LEASE && BEFORE_CLOSE(2) -> lease(2) }
#if TIMED
    :: d_step { MAY_LEASE && BEFORE_CLOSE(1) -> lease(1) }
#endif
    :: d_step { END && (H.state == HELD || H.state == LEASED) && IN.discard -> send_discard(me); release() }
#ifdef DISCARD_NAMES_NO_TRY
    :: d_step { END && H.state != GONE && inbox[AT(PORT(me), 1 - TRY(me))].discard -> release() }
#endif
    :: d_step { END && H.state == LEASED && IN.expiry -> COMMIT(IN, TURN) }
    :: d_step { END && H.state == LEASED && confirm[me].expiry -> COMMIT(confirm[me], 0) }
#ifdef CONFIRM_NAMES_NO_TRY
    :: d_step { END && H.state == LEASED && confirm[me ^ 1].expiry -> COMMIT(confirm[me ^ 1], 0) }
#endif
    :: d_step { END && HEARD_ENOUGH && BEFORE_CLOSE(H.expiry) -> use() }
    :: d_step { END && H.state >= LEASED && PAST(H.expiry) -> release() }
#ifdef CLOSE_FREES_LEASES
    :: d_step { END && H.state == LEASED -> release() }
#endif
#ifdef DISCARD_AFTER_LEASING
    :: d_step { END && H.state == LEASED -> send_discard(me) }
#endif

#ifdef PURIFY
    :: d_step {
           leader == NOBODY && TRY(me) == 0 && PORT(me) < 5 && H.state == HELD && half[me + 1].state == HELD ->
           leader = me; waiting = true; step_at = FACING(me); other = me + 1; send_discard(other); forget(other)
       }
    :: d_step { step_at == me && !END && H.state == SWAPPED && half[me ^ 1].state == SWAPPED -> step_at = FACING(PARTNER) }
    :: d_step { MAY_TAKE_STEP -> take_step(); agreed = true; answered = true }
#ifdef KEEP_AFTER_FAILURE
    :: d_step { MAY_TAKE_STEP -> take_step(); answered = true }
#else
    :: d_step { MAY_TAKE_STEP -> take_step(); send_discard(me); release() }
#endif
    :: d_step { leader == me && waiting && answered -> waiting = false }
#endif

#if TIMED
    /* A crash leaves the half in its memory, until the restarted end has waited for the other's leases to end. */
    :: d_step { END && !restarted[SITE] -> restarted[SITE] = true; crashed = true; forget(me) }
    :: d_step {
           END && restarted[1 - SITE] && !heard[SITE] ->
           heard[SITE] = true; leases_end[SITE] = (COUNTED -> H.expiry : 0)
       }
    :: d_step { END && restarted[SITE] && heard[1 - SITE] && PAST(leases_end[1 - SITE]) -> kept[me] = false }

    /* The follower's disk may have been lost before it joined this circuit. */
    :: d_step { me == 0 && ledger != AGREED -> ledger = AGREED }
    :: d_step { me == 5 && H.state == HELD && ledger == AGREED -> ledger = RESTORING }
    :: d_step { me == 0 && now < LAST -> now++ }
#endif
    od
}
