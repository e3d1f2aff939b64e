/*
 * The order in which the two ends tell a ledger's entries, and the summaries that they write, as in
 * protocol/ledger/notifier.py, replay.py and the acknowledgements of replica.py. tests/ledger/test_ledger_model.py runs it.
 *
 * ledger.pml has the crashes, and leaves out what entries mean. Here they are requests, of built-in or of outside
 * clients, and the verdicts and cancels that name them. No end crashes, but each summary is replayed as it is written.
 * End 0 is the sequencer. An update arrives at once, or never, or is held up and arrives later, again and again.
 */

#ifndef APPENDS
#define APPENDS 3 /* to both streams together; 4 at most */
#endif

#define REQUEST 1
#define OUTSIDE 2 /* an outside client's request */
#define VOID    3
#define CANCEL  4
#define ENDED   5 /* or the last pair */

#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* An entry's number says where it lies. A set of requests has a bit for each number. */
#define NUMBER(stream, place) (4 * (stream) + (place))
#define STREAM(number)        ((number) / 4)
#define PLACE(number)         ((number) % 4)

typedef Ledger {
    byte has[2]; byte writing[2]; byte durable[2]; byte told[2]; /* by stream */
    byte acknowledged; byte peer_durable; byte reported; byte word_first_until;
    byte open; byte cancelled /* as the applications have been told */
}
typedef Update { bool sent; bit to; byte has; byte durable; byte copy }

byte kind[8];
byte names[8]; /* its request */
Ledger ledger[2];
Update held;

hidden Update update;
hidden byte a, s, agreed, n, r, t, needed, pass, found_open, found_cancelled, truly_open, truly_cancelled;

#define E    ledger[a]
#define PEER (1 - a)

#include "property.pml"
PROPERTY(request_first);    /* no verdict or cancel is told before its request */
PROPERTY(two_disks);        /* what is told is on both disks */
PROPERTY(summary_is_whole); /* a replay from a summary finds what a replay from the start finds */

inline apply(its_open, its_cancelled) {
    if
    :: kind[n] <= OUTSIDE -> its_open = its_open | 1 << n
    :: kind[n] == CANCEL -> its_cancelled = its_cancelled | 1 << names[n]
    :: kind[n] == ENDED -> its_open = its_open & ~(1 << names[n])
    :: else
    fi
}

inline tell_next(stream) {
    n = NUMBER(stream, E.told[stream]); E.told[stream]++;
    check(two_disks, PLACE(n) < MIN(ledger[0].durable[stream], ledger[1].durable[stream]));
    check(request_first, kind[n] <= OUTSIDE || PLACE(names[n]) < E.told[STREAM(names[n])]);
    apply(E.open, E.cancelled)
}

/* Stream s, as far as it is agreed. */
inline notify() {
    do
    :: E.told[s] < agreed ->
        r = NUMBER(s, E.told[s]); t = 1 - s;
#if defined(TELL_EACH_STREAM_ALONE)
        needed = 0;
#elif defined(ONLY_VERDICTS_BRING_THEIR_REQUESTS)
        needed = (kind[r] > OUTSIDE && kind[r] != CANCEL && STREAM(names[r]) == t -> PLACE(names[r]) + 1 : 0);
#elif defined(TELL_ALL_THAT_IS_DURABLE)
        needed = (kind[r] > OUTSIDE && STREAM(names[r]) == t -> E.durable[t] : 0);
#else
        needed = (kind[r] > OUTSIDE && STREAM(names[r]) == t -> PLACE(names[r]) + 1 : 0);
#endif
        do
        :: E.told[t] < needed -> tell_next(t)
        :: else -> break
        od;
        tell_next(s)
    :: else -> break
    od
}

inline notify_all() {
    if
    :: a == 1 -> s = a; agreed = MIN(E.acknowledged, E.durable[s]); notify()
    :: else
    fi;
    s = PEER; agreed = MIN(E.durable[s], E.peer_durable); notify();
    s = a; agreed = MIN(E.acknowledged, E.durable[s]); notify();
    skip
}

/* All requests, and then all that names them, from those places on. */
inline replay(first0, first1, its_open, its_cancelled) {
    for (pass : 0 .. 1) {
        for (n : 0 .. 7) {
            if
            :: kind[n] && (kind[n] > OUTSIDE) == pass && PLACE(n) >= (STREAM(n) -> first1 : first0) -> apply(its_open, its_cancelled)
            :: else
            fi
        }
    }
    skip
}

inline write() {
    E.writing[0] = E.has[0]; E.writing[1] = E.has[1];
    found_open = E.open; found_cancelled = E.cancelled & E.open; truly_open = 0; truly_cancelled = 0;
    replay(E.told[0], E.told[1], found_open, found_cancelled);
    replay(0, 0, truly_open, truly_cancelled);
    check(summary_is_whole, found_open == truly_open && (found_cancelled & found_open) == (truly_cancelled & truly_open))
}

inline next_update(l) {
    l.sent = true; l.to = PEER; l.has = E.has[a]; l.durable = E.durable[a];
    E.reported = (E.peer_durable < E.word_first_until -> MIN(E.durable[PEER], MAX(E.peer_durable, E.reported)) : E.durable[PEER]);
    l.copy = E.reported
}

inline on_update(l) {
    a = l.to;
    do
    :: E.has[PEER] < l.has ->
        n = NUMBER(PEER, E.has[PEER]); E.has[PEER]++;
        E.word_first_until = (kind[n] == OUTSIDE || (kind[n] > OUTSIDE && kind[n] != CANCEL && kind[names[n]] == OUTSIDE) -> E.has[PEER] : E.word_first_until)
    :: else -> break
    od;
    E.peer_durable = MAX(E.peer_durable, l.durable); E.acknowledged = MAX(E.acknowledged, l.copy);
    notify_all()
}

#define MINE       ledger[_pid]
#define MAY_APPEND (ledger[0].has[0] + ledger[1].has[1] < APPENDS)
#define KNOWS(r)   (PLACE(r) < MINE.has[STREAM(r)] && kind[r] <= OUTSIDE)

inline append(its_kind, request) { n = NUMBER(_pid, MINE.has[_pid]); kind[n] = its_kind; names[n] = request; MINE.has[_pid]++ }

inline answer(request) {
    if
    :: d_step { MAY_APPEND && KNOWS(request) -> append(CANCEL, request) }
    :: d_step { MAY_APPEND && KNOWS(request) && _pid == 0 -> append(VOID, request) }
    :: d_step { MAY_APPEND && KNOWS(request) && _pid == 0 -> append(ENDED, request) }
    fi
}

active [2] proctype End() {
    do
    :: d_step { MAY_APPEND -> append(REQUEST, 0) }
#ifndef ONLY_BUILT_IN
    :: d_step { MAY_APPEND -> append(OUTSIDE, 0) }
#endif
    :: answer(0)
    :: answer(1)
    :: answer(2)
    :: answer(4)
    :: answer(5)
    :: answer(6)

    :: d_step { MINE.writing[0] == MINE.durable[0] && MINE.writing[1] == MINE.durable[1] -> a = _pid; write() }
    :: d_step { a = _pid; E.durable[0] = E.writing[0]; E.durable[1] = E.writing[1]; notify_all() }

    :: d_step { a = _pid; next_update(update); on_update(update) }
    :: d_step { a = _pid; next_update(held) }
    :: d_step { held.sent && held.to == _pid -> on_update(held) }
    od
}
