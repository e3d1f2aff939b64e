/*
 * One chain over two ends and two relays, as in protocol/nodes/relay.py and protocol/chain/. The inlines
 * bear the names of the methods that they follow. tests/test_models.py runs it.
 *
 *     end 0 --link 0-- relay 1 --link 1-- relay 2 --link 2-- end 3
 *
 * A message that has been sent stays in `sent`, and may be received at any later time, any number of times, or
 * never: that is loss, duplication and reordering. Time may pass between any two steps, which is a pause, and
 * each reading of an end's clock may be off by ERROR either way. Any or all of the nodes may crash.
 *
 * Heralds are left out, and the links are worse than real ones: each side of a link settles on either of two
 * tries, or gives up, whatever the other side does.
 *
 * With -DSETTLE, the model also has cancels and the verdicts of protocol/ledger/verdicts.py, with end 0 as the
 * sequencer. To make room for them, relays do not crash, and the two sides of a link always agree.
 *
 * With -DRIDE, the two outer links have heralds, as in link_side.py, and an end may send its lease with one. Link 0 has
 * tries 1 and 2 in its first round and try 3 in its second, and link 2 has one try. A try that failed and one that
 * the relay did not load are alike: it is not the `winner`. To make room, every swap has the same outcome, and the
 * two sides of the inner link always agree. With both settings, the commit points are on the inner link. A
 * round may be loaded at any time, or never, so the second stands for a late round as well as for a planned one.
 *
 * A CONFIRMED pair opens only with the other end's confirm. For a LEASED pair, a relay that has passed both leases may
 * also send each end a second commit.
 */

#define LEASED    0
#define CONFIRMED 1
#define MEASURED  2
#ifndef GRADE
#define GRADE LEASED
#endif

/* True time runs from 0 to LAST. Inner links load first, so a relay's halves fade before the lease ends. */
#define ERROR      1
#define EXPIRY     2
#define LAST       3
#define RELAY_FADE 1
#if GRADE == MEASURED
#define END_FADE 1  /* the lease outlasts the half, which is measured at once */
#elif defined(LEASE_OUTLASTS_HALF)
#define END_FADE 1
#else
#define END_FADE 3
#endif

/* The clock readings that are worst for the properties. */
#ifdef USER_TRUSTS_CLOCK
#define BEFORE_CLOSE (now - ERROR < EXPIRY)
#else
#define BEFORE_CLOSE (now - ERROR < EXPIRY - ERROR)
#endif
#ifdef HOLDER_TRUSTS_CLOCK
#define PAST_EXPIRY (now + ERROR >= EXPIRY)
#else
#define PAST_EXPIRY (now + ERROR >= EXPIRY + ERROR)
#endif
#define FADED(n) (now >= (END(n) -> END_FADE : RELAY_FADE))
#ifdef ACT_ON_FADED
#define FRESH true
#else
#define FRESH (!FADED(me))
#endif

#define me        _pid
#define UPSTREAM    0
#define DOWNSTREAM     1
#define END(n)    (n == 0 || n == 3)
#define FAR       (3 - me)
#define INWARD    (me == 0)
#define HAS(s)    ((s) == DOWNSTREAM -> me < 3 : me > 0)
#define OUT(s)    sent[2 * me + (s)]
#define IN(s)     sent[2 * me + 3 * s - 1]
#define SIDE(s)   side[2 * me + (s)]
#define COMMIT_POINT(s)   (me == commit_point[s])
#define P         role[me]
#define HEARS(s)  (HAS(s) && !role[me + 2 * (s) - 1].over)
#define LIVE      (P.filed && !P.over)

/* An attempt is 1, 2 or 3. With attempt 0, there is no lease, or no heralded half. */
typedef Sent { bool book; bool abort; byte attempt; bit correction }
typedef Side { byte attempt; byte lease; bit correction; bool passed }
typedef Role {
    bool filed; bool over; bool contributed; bool restarted;
    bool swapped; bit outcome;
    bool committed; bit correction; bool confirmed
}

Sent sent[8];     /* by each node, on each side */
Side side[8];
Role role[4];
bool confirm[4];  /* an end has sent its confirm, or may have in answer to a query, */
bit confirmed_correction[4];  /* with this correction */
bool second_commit;  /* a relay has sent one, */
bit second_correction;  /* with this correction */
byte commit_point[2];
byte now;

/* Ground truth, which no node reads, apart from its own disk. */
bool on_disk[4];  /* the request */
byte used_try[8]; /* the half that was leased or swapped, on each side */
bool spoilt;      /* a half was swapped or measured after it had faded */
bit pauli;        /* all swap outcomes together */
bool kept[4];     /* an end's memory holds the half, or its own application has had it */
bool decided[2];  /* both leases have reached this commit point */
bool had_commit[4];
bool stranded[4]; /* an end crashed with the half in its memory */

#ifdef RIDE
#define PLAIN      1
#define WITH_LEASE 2
#define OUTER       (me >= 2)  /* the side on which this node has an outer link, if it is a relay */
#define PARTNER     (me ^ 1)
#define TO_PARTNER  (END(me) -> INWARD : OUTER)
#define WINNER      (me < 2 -> winner : 1)
#define WINS        (rounds[me] == (WINNER == 3 -> 2 : 1))
#define HERALD(n)   herald[2 * (n) + rounds[me] - 1]
byte winner;      /* ground truth: link 0's first try that both sides load and that works */
byte rounds[4];   /* that a node has loaded on its outer link */
bool waiting[4];  /* for the last one's herald */
byte herald[8];   /* sent by each node, in each round */
#endif

#ifdef SETTLE
#define NONE      0
#define DELIVERED 1
#define VOID      2
bool closing[4];  /* this end knows of a cancel, or of the deadline */
bool opened[4];
bool owed;        /* the sequencer has sent a lease that is not accounted for */
bool reported;    /* the follower's report is on its disk, and may reach the sequencer */
byte verdict;
bool ended;
#endif

#include "property.pml"
PROPERTY(really_joined);    /* a pair that is used is made of fresh halves, one link pair on each link */
PROPERTY(right_correction);
PROPERTY(other_end_has_it); /* the other half is there, unfaded, or its own application has had it */
PROPERTY(other_end_knows);  /* unless it was planned as LEASED or MEASURED, its other end has had the commit */
PROPERTY(accepted);         /* the request is on both disks */
PROPERTY(passed_a_commit_point); /* both leases met there, so only a later fault leaves the pair one-sided */
PROPERTY(one_owner);        /* no other chain loads a memory that a live role holds */
PROPERTY(both_open);        /* a pair opens at the second end too, if one query and its answer arrive in time */
PROPERTY(verdict_first);    /* a pair that an application saw has its verdict before the request ends */
PROPERTY(right_verdict);    /* and is delivered just if it opened at both ends, unless an end has crashed */
PROPERTY(never_used);       /* false, and checked only to show that the others are not true for want of a use */

#define JOINED(link) (used_try[2 * link + 1] && used_try[2 * link + 1] == used_try[2 * link + 2])

inline forget(s) {
    if
    :: HAS(s) -> IN(s).abort = false; IN(s).attempt = 0; IN(s).correction = 0
    :: else
    fi
}

/* Nothing that a finished role remembers or is sent makes a difference. Dropping it saves states. */
inline finish() {
    P.over = true; P.contributed = false; P.swapped = false; P.outcome = 0;
    P.committed = false; P.correction = 0; P.confirmed = false;
    SIDE(0).attempt = 0; SIDE(0).lease = 0; SIDE(0).correction = 0; SIDE(0).passed = false;
    SIDE(1).attempt = 0; SIDE(1).lease = 0; SIDE(1).correction = 0; SIDE(1).passed = false;
#ifdef RIDE
    rounds[me] = 0; waiting[me] = false; herald[2 * PARTNER] = 0; herald[2 * PARTNER + 1] = 0;
#endif
    forget(UPSTREAM); forget(DOWNSTREAM)
}

inline release() { kept[me] = kept[me] && GRADE == MEASURED; finish() }

#ifdef ABORT_AFTER_CONTRIBUTING
#define MAY_ABORT true
#elif defined(ABORT_WITHOUT_HERALD)
#define MAY_ABORT (!P.contributed || waiting[me])
#else
#define MAY_ABORT (!P.contributed)
#endif

inline fail() {
    if
    :: MAY_ABORT ->
#ifdef SETTLE
        owed = owed && me != 0;
#endif
        OUT(UPSTREAM).abort = HEARS(UPSTREAM); OUT(DOWNSTREAM).abort = HEARS(DOWNSTREAM); release()
    :: else
    fi
}

inline on_abort(s) {
#ifdef SETTLE
    owed = owed && me != 0;
#endif
    OUT(1 - s).abort = HEARS(1 - s); release()
}

inline begin() { P.filed = true; OUT(DOWNSTREAM).book = HAS(DOWNSTREAM) }

/* A restarted node knows from the chain's identity that its last incarnation may have answered the booking. */
#ifdef ANSWER_AGAIN
#define NEW_BOOKING (!P.filed && (me == 0 -> !P.restarted : IN(UPSTREAM).book))
#else
#define NEW_BOOKING (!P.filed && (me == 0 || IN(UPSTREAM).book) && !P.restarted)
#endif

#ifdef UNNAMED_TRIES
#define MISMATCHED(s) false
#else
#define MISMATCHED(s) (SIDE(s).lease && SIDE(s).lease != SIDE(s).attempt)
#endif

inline send_lease(s, bits) {
    if
    :: HEARS(s) -> OUT(s).attempt = SIDE(s).attempt; OUT(s).correction = bits
    :: else
    fi
}

inline take_lease(s) { SIDE(s).lease = IN(s).attempt; SIDE(s).correction = IN(s).correction }

/* Relays */

#ifdef NO_COMMIT_POINTS
#define HELD_AT_COMMIT_POINT(s) false
#else
#define HELD_AT_COMMIT_POINT(s) (COMMIT_POINT(s) && !SIDE(s).lease)
#endif

inline pass(source, onward) {
    if
    :: !SIDE(onward).passed && SIDE(source).lease && !HELD_AT_COMMIT_POINT(onward) ->
        P.contributed = true; SIDE(onward).passed = true;
        send_lease(onward, SIDE(source).correction ^ P.outcome)
    :: else
    fi
}

inline note_commit_points(both_leases) {
    decided[UPSTREAM] = decided[UPSTREAM] || (COMMIT_POINT(UPSTREAM) && both_leases);
    decided[DOWNSTREAM] = decided[DOWNSTREAM] || (COMMIT_POINT(DOWNSTREAM) && both_leases)
}

inline pass_on() {
    if
    :: MISMATCHED(UPSTREAM) || MISMATCHED(DOWNSTREAM) -> fail()
    :: else ->
        note_commit_points(SIDE(UPSTREAM).lease && SIDE(DOWNSTREAM).lease);
        pass(UPSTREAM, DOWNSTREAM);
        pass(DOWNSTREAM, UPSTREAM);
        if
        :: SIDE(UPSTREAM).passed && SIDE(DOWNSTREAM).passed ->
#if GRADE == LEASED
            second_commit = true; second_correction = SIDE(UPSTREAM).correction ^ P.outcome ^ SIDE(DOWNSTREAM).correction;
#endif
            finish()
        :: else
        fi
    fi
}

#define MAY_SWAP (!END(me) && LIVE && !P.swapped && SIDE(UPSTREAM).attempt && SIDE(DOWNSTREAM).attempt && FRESH)

inline swap(result) {
    used_try[2 * me] = SIDE(UPSTREAM).attempt; used_try[2 * me + 1] = SIDE(DOWNSTREAM).attempt;
    spoilt = spoilt || FADED(me);
    pauli = pauli ^ result;
    P.swapped = true; P.outcome = result;
    pass_on()
}

/* Ends */

#ifdef OPEN_UNCONFIRMED
#define HEARD_ENOUGH P.committed
#elif defined(FALL_BACK)  /* late in the window, an end does without the confirm */
#define HEARD_ENOUGH (P.committed && (P.confirmed || GRADE != CONFIRMED || now > 0))
#else
#define HEARD_ENOUGH (P.committed && ((P.confirmed && confirm[me]) || GRADE != CONFIRMED))
#endif

#if defined(CANCEL_STOPS_OPENING)
#define WITHHELD closing[me]
#elif defined(HOLD_STOPS_OPENING)
#define WITHHELD (now > 0)
#else
#define WITHHELD false
#endif

inline commit(told) {
    if
    :: !P.committed ->
        P.committed = true; P.correction = told;
        had_commit[me] = true; confirmed_correction[me] = told
    :: else
    fi;
#ifdef CONFIRM_BEFORE_DISK
    confirm[me] = true;
#else
    confirm[me] = on_disk[me];
#endif
#ifdef SETTLE
    opened[me] = opened[me] || (HEARD_ENOUGH && BEFORE_CLOSE && !WITHHELD)
#endif
}

/* A commit or a confirm names the try that the first relay used, so an end needs no herald to open. */
inline keep_try(named) {
#ifdef RIDE
    if
    :: P.contributed && waiting[me] && named -> SIDE(INWARD).attempt = named; waiting[me] = false
    :: else
    fi
#else
    skip
#endif
}

#ifdef CONFIRM_NAMES_NO_TRY
#define CONFIRMED_TRY 1
#else
#define CONFIRMED_TRY used_try[(me == 0 -> 2 : 5)]
#endif
#ifdef CONFIRM_NEEDS_HERALD
#define TAKES_CONFIRM (!waiting[me])
#else
#define TAKES_CONFIRM true
#endif

inline on_second_commit() { keep_try(CONFIRMED_TRY); commit(second_correction) }

inline on_confirm() {
    if
    :: TAKES_CONFIRM -> keep_try(CONFIRMED_TRY); P.confirmed = (GRADE == CONFIRMED); commit(confirmed_correction[FAR])
    :: else
    fi
}

inline read_lease() {
    keep_try(SIDE(INWARD).lease);
    if
    :: P.contributed && SIDE(INWARD).lease && !MISMATCHED(INWARD) -> note_commit_points(true); commit(SIDE(INWARD).correction)
    :: else
    fi
}

inline give_lease() {
    used_try[2 * me + INWARD] = SIDE(INWARD).attempt;
    spoilt = spoilt || (GRADE == MEASURED && FADED(me));
    kept[me] = true;
    P.contributed = true;
#ifdef SETTLE
    owed = owed || me == 0;
#endif
    send_lease(INWARD, 0);
    read_lease()
}

#ifdef LEASE_BEFORE_DISK
#define DURABLE true
#else
#define DURABLE (on_disk[me] || GRADE == CONFIRMED)
#endif

#ifdef SETTLE
#define WANTED (!closing[me])
#define OPEN   opened[me]
#else
#define WANTED true
#define OPEN   HEARD_ENOUGH
#endif

#ifdef RIDE
#ifdef RIDE_BEFORE_DISK
#define MAY_RIDE (END(me) && WANTED)
#else
#define MAY_RIDE (END(me) && (on_disk[me] || GRADE == CONFIRMED) && WANTED)
#endif
#ifdef LEASE_OUTLIVES_ITS_ROUND
#define RODE (herald[2 * PARTNER] == WITH_LEASE || HERALD(PARTNER) == WITH_LEASE)
#else
#define RODE (HERALD(PARTNER) == WITH_LEASE)
#endif
#define MAY_LOAD (LIVE && !waiting[me] && !SIDE(TO_PARTNER).attempt)

inline load() {
    rounds[me]++; waiting[me] = true;
    if
    :: MAY_RIDE ->
        P.contributed = true; kept[me] = WINS; used_try[2 * me + INWARD] = (WINS -> WINNER : 0);
#ifdef SETTLE
        owed = owed || me == 0;
#endif
    :: else
    fi;
    if
    :: !role[PARTNER].over -> HERALD(me) = (P.contributed -> WITH_LEASE : PLAIN)
    :: else
    fi
}

/* A round without a link pair has no half to lease, so its end may abort again. */
inline resolve() {
    waiting[me] = false;
    if
    :: WINS ->
        SIDE(TO_PARTNER).attempt = WINNER;
        if
        :: RODE -> SIDE(TO_PARTNER).lease = WINNER
        :: else
        fi
    :: else -> P.contributed = false
    fi
}
#endif

/* The application has the pair. For MEASURED, the end reports its bit instead. */
inline use() {
    check(really_joined, JOINED(0) && JOINED(1) && JOINED(2) && !spoilt);
    check(really_joined, SIDE(INWARD).attempt == used_try[2 * me + INWARD]);
    check(right_correction, P.correction == pauli);
    check(other_end_has_it, kept[FAR] && (GRADE == MEASURED || !FADED(FAR)));
    check(accepted, on_disk[0] && on_disk[3]);
    check(passed_a_commit_point, decided[UPSTREAM] || decided[DOWNSTREAM]);
    check(other_end_knows, GRADE != CONFIRMED || had_commit[FAR]);
#ifdef ONLY
    check(never_used, false);
#endif
    finish()
}

/* When another chain can get an end's memory. */
#if defined(NO_REST_AFTER_RESTART)
#define POOL_HAS_IT (P.restarted || P.over)
#elif defined(TRUST_THE_CALENDAR)
#define POOL_HAS_IT (now > 0)
#else
#define POOL_HAS_IT (P.restarted -> now >= LAST : P.over)
#endif

#ifdef SETTLE
#define MAY_CRASH END(me)
#define GOING     true

#if defined(NO_QUERY)
#define ANSWERED false
#elif defined(FORGET_AFTER_USE)
#define ANSWERED (!role[FAR].over)
#else
#define ANSWERED had_commit[FAR]
#endif

/* All that the other end has sent so far is lost, but this query and its answer are not. */
inline query() {
    if
    :: !HEARD_ENOUGH && ANSWERED -> on_confirm()
    :: else
    fi;
    check(both_open, opened[me])
}

#define CRASHED(n)  role[n].restarted
#define DECIDED     (opened[0] || role[0].over)
/* A watermark from after the window shows that the follower has no report, and never will. */
#ifdef VOID_ON_SILENCE
#define NO_REPORT   PAST_EXPIRY
#else
#define NO_REPORT   (!BEFORE_CLOSE && !reported && (!opened[3] || CRASHED(3)))
#endif
#ifdef TRUST_A_RESTARTED_FOLLOWER
#define REPORT_LOST false
#elif defined(LEASED_NEEDS_CONFIRM)
#define REPORT_LOST (CRASHED(3) && confirm[0])
#else
#define REPORT_LOST (CRASHED(3) && (GRADE != CONFIRMED || confirm[0]))
#endif
#if defined(END_AT_ONCE)
#define ACCOUNTED   true
#elif defined(FORGET_OLD_LEASES)
#define ACCOUNTED   (!owed || CRASHED(0))
#else
#define ACCOUNTED   (CRASHED(0) -> now == LAST && (NO_REPORT || verdict != NONE) : !owed)
#endif

inline check_verdict() {
    /* A pair is beyond recall if the sequencer crashed, and the follower never opened it or crashed too. */
    check(verdict_first, !ended || verdict != NONE || !(opened[0] || opened[3]) || (CRASHED(0) && (!opened[3] || CRASHED(3))));
    check(right_verdict, verdict == NONE || (verdict == DELIVERED) == (opened[0] && opened[3]) || (verdict == VOID && (CRASHED(0) || CRASHED(3))))
}
#else
#define MAY_CRASH true
#define GOING     (!(role[0].over && role[3].over))  /* the search stops where neither end can use the pair */
#endif

active [4] proctype Node() provided (GOING) {
    /* The timetable puts both commit points at one relay, or one on each side of a link. */
    if
    :: me == 0 ->
        atomic {
            if
            :: commit_point[UPSTREAM] = 1; commit_point[DOWNSTREAM] = 2
#if !(defined(RIDE) && defined(SETTLE))
            :: commit_point[UPSTREAM] = 1; commit_point[DOWNSTREAM] = 1
            :: commit_point[UPSTREAM] = 2; commit_point[DOWNSTREAM] = 2
            :: commit_point[UPSTREAM] = 0; commit_point[DOWNSTREAM] = 1
            :: commit_point[UPSTREAM] = 2; commit_point[DOWNSTREAM] = 3
#endif
            fi;
#ifdef RIDE
            if
            :: winner = 1
            :: winner = 2
            :: winner = 3
            fi
#endif
        }
    :: me != 0 && commit_point[DOWNSTREAM] != 0
    fi;
    do
    :: d_step { NEW_BOOKING -> begin() }
    :: d_step { NEW_BOOKING -> P.filed = true; finish(); OUT(UPSTREAM).abort = HEARS(UPSTREAM) }

#ifdef RIDE
    :: d_step { MAY_LOAD -> load() }
    :: d_step { LIVE && waiting[me] && HERALD(PARTNER) -> resolve() }
    :: d_step { LIVE && !END(me) && !SIDE(1 - OUTER).attempt -> SIDE(1 - OUTER).attempt = 1 }
#ifdef KEEP_ONE_TRY
    :: d_step { END(me) && LIVE && waiting[me] -> kept[me] = kept[me] && WINNER != 2 }
#endif
#else
    /* Only whether the two sides agree matters, so the nearer side's try is always called 1. */
    :: d_step { LIVE && HAS(UPSTREAM) && !SIDE(UPSTREAM).attempt -> SIDE(UPSTREAM).attempt = 1 }
#ifndef SETTLE
    :: d_step { LIVE && HAS(UPSTREAM) && !SIDE(UPSTREAM).attempt -> SIDE(UPSTREAM).attempt = 2 }
#endif
    :: d_step { LIVE && HAS(DOWNSTREAM) && !SIDE(DOWNSTREAM).attempt -> SIDE(DOWNSTREAM).attempt = 1 }
#endif

    /* A failed link or swap, a missing herald, lateness, or a request that has ended. */
    :: d_step { LIVE && MAY_ABORT -> fail() }
    :: d_step { LIVE && HAS(UPSTREAM) && IN(UPSTREAM).abort -> on_abort(UPSTREAM) }
    :: d_step { LIVE && HAS(DOWNSTREAM) && IN(DOWNSTREAM).abort -> on_abort(DOWNSTREAM) }

    :: d_step { MAY_SWAP -> swap(0) }
#ifndef RIDE
    :: d_step { MAY_SWAP -> swap(1) }
#endif
    :: d_step { !END(me) && LIVE && IN(UPSTREAM).attempt -> take_lease(UPSTREAM); if :: P.swapped -> pass_on() :: else fi }
    :: d_step { !END(me) && LIVE && IN(DOWNSTREAM).attempt -> take_lease(DOWNSTREAM); if :: P.swapped -> pass_on() :: else fi }

#ifdef RIDE
    :: d_step { END(me) && MAY_LOAD && !on_disk[me] -> on_disk[me] = true }
#endif
    :: d_step { END(me) && LIVE && SIDE(INWARD).attempt && !on_disk[me] -> on_disk[me] = true }
    :: d_step { END(me) && LIVE && SIDE(INWARD).attempt && !P.contributed && DURABLE && WANTED && FRESH -> give_lease() }
    :: d_step { END(me) && LIVE && IN(INWARD).attempt -> take_lease(INWARD); read_lease() }
    :: d_step { END(me) && LIVE && P.committed -> commit(P.correction) }  /* announce, after a write */
    :: d_step { END(me) && LIVE && P.contributed && confirm[FAR] -> on_confirm() }
    :: d_step { END(me) && LIVE && P.contributed && second_commit -> on_second_commit() }
    :: d_step { END(me) && LIVE && OPEN && BEFORE_CLOSE -> use() }
#ifdef FREE_ON_SILENCE
    :: d_step { END(me) && LIVE && P.contributed && !P.committed -> release() }
#endif
    :: d_step { END(me) && LIVE && P.contributed && PAST_EXPIRY -> release() }

    /* A crash leaves the half in its memory, until another chain loads that memory. */
    :: d_step {
           MAY_CRASH && !P.restarted ->
           stranded[me] = END(me) && LIVE && P.contributed && GRADE != MEASURED;
           finish(); P.filed = false; P.restarted = true;
#ifdef ANSWER_AGAIN
           P.over = false
#endif
       }
    :: d_step {
           END(me) && GRADE != MEASURED && (stranded[me] || (LIVE && P.contributed)) && POOL_HAS_IT ->
           check(one_owner, stranded[me]);
           kept[me] = false; stranded[me] = false
       }

#ifdef SETTLE
    :: d_step { END(me) && !closing[me] -> closing[me] = true }
    :: d_step { END(me) && LIVE && P.contributed && BEFORE_CLOSE && opened[FAR] && !CRASHED(FAR) -> query() }
    :: d_step { me == 3 && opened[3] && !CRASHED(3) && !reported -> reported = true }
    :: d_step {
           me == 0 && verdict == NONE && reported && DECIDED ->
           verdict = (opened[0] && !CRASHED(0) -> DELIVERED : VOID); owed = false
       }
    :: d_step {
           me == 0 && owed && !CRASHED(0) && DECIDED && NO_REPORT ->
           verdict = (opened[0] || REPORT_LOST -> VOID : NONE); owed = false
       }
    :: d_step { me == 0 && closing[0] && !ended && ACCOUNTED -> ended = true }
    :: d_step { me == 0 -> check_verdict() }
#endif

    :: d_step { me == 0 && now < LAST -> now++ }
    od
}
