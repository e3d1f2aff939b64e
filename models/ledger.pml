/*
 * One ledger on two disks, as in protocol/ledger/replica.py, restore.py, stream.py and write_batcher.py, with
 * peer_state.py's notifications. The inlines bear the names of the methods that they follow.
 * tests/ledger/test_ledger_model.py runs it.
 *
 * Either end may crash, or lose its disk to an empty one or to a backup, at any moment, with one limit: not
 * while the other is still catching up after a loss of its own.
 *
 * Timers are left out: an end may send at any time. An update arrives at once, or never, or is held up, and a
 * held update may arrive at any later time, again and again. That also covers Stream._early. A chunk may be
 * any part of what is being fetched, which covers every window and every order of chunks.
 */

#ifndef RESTARTS
#define RESTARTS 2  /* of both ends together */
#endif
#ifndef APPENDS
#define APPENDS 2   /* entries other than epochs; with RESTARTS, 7 at most */
#endif
#ifndef HELD
#define HELD 1      /* updates held up at one time: 0, 1, or 2 for one each way */
#endif
#ifndef BACKUPS
#define BACKUPS 1   /* ends that keep a backup; the two ends are alike, so it does not matter which */
#endif

/* A stream is a number with one hexadecimal digit an entry, lowest first: 1 to 7, or 8 + boot for an epoch. */
#define LEN(s)       ((s > 0) + (s > 15) + (s > 255) + (s > 4095) + (s > 65535) + (s > 1048575) + (s > 16777215))
#define AT(s, i)     ((s >> 4 * (i)) & 15)
#define HEAD(s, n)   (s & ((1 << 4 * (n)) - 1))
#define STARTS(s, p) (HEAD(s, LEN(p)) == p)
#define EPOCH(boot)    (8 + boot)
#define EPOCH_AT(s, i) (AT(s, i) > 7 -> AT(s, i) : 0)
#define MIN(a, b)    ((a) < (b) -> (a) : (b))
#define MAX(a, b)    ((a) > (b) -> (a) : (b))

#define ASKING    0
#define RESTORING 1
#define MARKING   2
#define READY     3
#define UNKNOWN   (-1)
#define ALL       7

typedef Disk { int own; int copy; byte marked }  /* the latest boot whose epoch it knows to be agreed */

typedef Ledger {
    int own; int copy;
    byte own_durable; byte copy_durable; byte marked;
    byte boot; byte stage = READY;
    byte peer_boot; byte peer_stage = READY;
    byte peer_durable; short acknowledged; short own_target = UNKNOWN; short copy_target = UNKNOWN;
    bool to_answer; /* the peer has sent a fetch */
    bool asked;     /* only with ASK_ONCE */
    bool writing
}

/*
 * Each int holds a stream from its beginning. A receiver takes no entry before `first`, only `chunk` entries of
 * `repair_own` and `repair_copy`, and of `outline` only the length and the epochs.
 */
typedef Update {
    bool sent; bit to;
    byte boot; byte to_boot; byte stage; byte copy; byte durable;
    byte first; int entries;
    bool repairs; byte marked; int outline; int repair_own; int repair_copy; bool fetches; byte chunk
}

Ledger ledger[2];
Disk disk[2];
Disk backup[2];
Update held[2];
byte restarts, appends;

/* Ground truth, which no end reads. */
bool lost_disk[2];  /* it has lost its disk, and has not been READY since */
int told[2];     /* of each end's stream, all that an application at either end has heard of */
byte written[2]; /* bit n: this end has appended entry n */
byte denied;     /* bit n: the author of entry n has been READY without it, and so may have answered without it */
byte told_since; /* bit n: entry n has been told since both disks were last lost; only with AFTER_BOTH */

/* Scratch, used within one step only. */
hidden Update update;
hidden Ledger saved[2];
hidden Disk saved_disk[2];
hidden int i, n, prefix, turn, agreed_epoch, copy_epoch;
hidden byte a, b, outlived;

#define L    ledger[a]
#define PEER (1 - a)
#define MARKED(e)    (e.stage == READY -> e.boot : e.marked)
#define INHERITED(e) (LEN(e.own) - (e.stage == MARKING)) /* before READY: the length that earlier incarnations wrote */

#ifdef ANSWER_BEFORE_THE_NOTE
#define ANSWERS(e) (e.stage == READY)
#else
#define ANSWERS(e) (e.stage == READY && e.marked == e.boot)
#endif

#include "property.pml"
PROPERTY(one_order);            /* both ends tell the same entries in the same order */
PROPERTY(two_disks);            /* what was told is on each disk, except one that was lost and is being refilled */
PROPERTY(nothing_told_is_lost); /* a READY end has all that either end has ever told */
PROPERTY(nothing_comes_back);   /* an entry that its author was once READY without never returns */
PROPERTY(one_history);          /* once an author has marked its epoch, an aligned copy is a beginning of its stream */
PROPERTY(new_ledger_stays);     /* after both disks were lost, a READY end has all that has been told since */
PROPERTY(restored_in_full);     /* an end marks only with all that a reconciling peer has of its earlier incarnations */
PROPERTY(restored_at_once);     /* see one_round_trip() */
PROPERTY(reconciling_ends);     /* see calm() */

inline append(entry) { L.own = L.own | (entry) << 4 * LEN(L.own) }

inline accept(stream, place, source) {
    if
    :: place <= LEN(stream) && LEN(source) > LEN(stream) -> stream = stream | (source - HEAD(source, LEN(stream)))
    :: else
    fi
}

/* End a composes an update with at most `most` entries. */
inline next_update(l, most) {
    l.sent = true; l.to = PEER;
    l.boot = L.boot; l.to_boot = L.peer_boot; l.stage = L.stage;
#ifdef ACK_BEFORE_SYNC
    l.copy = LEN(L.copy);
#else
    l.copy = L.copy_durable;
#endif
    l.durable = L.own_durable;
    n = (L.stage == READY && L.peer_stage == READY -> LEN(L.own) : L.own_durable);
    n = MIN(L.acknowledged + most, n);
    if
    :: L.acknowledged != UNKNOWN && n > L.acknowledged -> l.first = L.acknowledged; l.entries = HEAD(L.own, n)
    :: else -> l.first = 0; l.entries = 0
    fi;
    l.repairs = L.peer_stage < MARKING || L.stage < MARKING;
    l.marked = (L.peer_stage == ASKING -> L.marked : 0);
    l.outline = (L.peer_stage == ASKING -> L.own : 0);
#ifdef OFFER_ONLY_THE_DISK
    n = L.own_durable;
#else
    n = MAX(L.own_durable, INHERITED(L));
#endif
    l.repair_own = (L.peer_stage < MARKING -> HEAD(L.own, n) : 0);
    l.repair_copy = (L.peer_stage < MARKING -> L.copy : 0);
    l.fetches = L.own_target != UNKNOWN && !L.asked;
#ifdef ASK_ONCE
    L.asked = L.own_target != UNKNOWN;
#endif
#ifdef ONE_BY_ONE
    l.chunk = (L.to_answer -> MIN(most, 1) : 0)
#else
    l.chunk = (L.to_answer -> most : 0)
#endif
}

/* Leaves in i the first place where two streams disagree about an epoch, or n if there is none. */
inline find_fork(ours, theirs) {
    n = MIN(LEN(ours), LEN(theirs));
    i = 0;
    do
    :: i < n && EPOCH_AT(ours, i) == EPOCH_AT(theirs, i) -> i++
    :: else -> break
    od
}

/* Whether a stream has an epoch that its copy must once have held, and that is later than any it holds now. */
inline outlives(stream, noted, its_copy) {
    agreed_epoch = 0; copy_epoch = 0;
    for (i : 0 .. ALL - 1) {
        agreed_epoch = (AT(stream, i) == EPOCH(noted) || (AT(stream, i + 1) > 0 && AT(stream, i + 1) < 8) -> MAX(agreed_epoch, EPOCH_AT(stream, i)) : agreed_epoch);
        copy_epoch = MAX(copy_epoch, EPOCH_AT(its_copy, i))
    }
#ifdef THE_COPY_ALWAYS_WINS
    outlived = false
#else
    outlived = agreed_epoch > copy_epoch
#endif
}

inline align_copy(theirs) {
    find_fork(L.copy, theirs);
    if
    :: i < n -> L.copy = HEAD(L.copy, i); L.copy_durable = i
    :: else
    fi
}

inline align_own(theirs) {
    find_fork(L.own, theirs);
    if
#ifdef LATER_EPOCH_WINS
    :: i < n && EPOCH_AT(L.own, i) > EPOCH_AT(theirs, i) -> ledger[PEER].copy = HEAD(theirs, i)
#endif
#ifndef LENGTHS_ONLY
    :: i < n -> L.own = HEAD(L.own, i); L.own_durable = i
#endif
    :: else -> skip
    fi
}

/* An end that has already aligned is right. If neither has, the copy is, unless it is plainly from an old disk. */
inline align(l) {
    outlives(L.own, L.marked, l.repair_copy);
    if
    :: l.stage != ASKING || !outlived -> align_own(l.repair_copy)
    :: else
    fi;
    outlives(l.outline, l.marked, L.copy);
    if
#ifndef KEEP_A_FORKED_COPY
    :: l.stage != ASKING || outlived -> align_copy(l.outline)
#endif
    :: else
    fi
}

inline on_chunk(stream, target, source, most) {
    n = MIN(LEN(stream) + most, target);
    prefix = HEAD(source, n);
    accept(stream, 0, prefix)
}

inline close_downloads() { L.own_target = UNKNOWN; L.copy_target = UNKNOWN; L.asked = false }

inline restore(l) {
    if
    :: L.own_target == UNKNOWN -> L.own_target = LEN(l.repair_copy); L.copy_target = LEN(l.repair_own)
    :: else
    fi;
    on_chunk(L.own, L.own_target, l.repair_copy, l.chunk);
    on_chunk(L.copy, L.copy_target, l.repair_own, l.chunk);
    if
#ifdef OWN_STREAM_ONLY
    :: LEN(L.own) >= L.own_target ->
#else
    :: LEN(L.own) >= L.own_target && LEN(L.copy) >= L.copy_target ->
#endif
        check(restored_in_full,
            L.peer_boot != ledger[PEER].boot || ledger[PEER].stage == READY || LEN(L.copy) >= INHERITED(ledger[PEER]));
        close_downloads();
#ifdef NO_EPOCH
        L.stage = READY
#else
        n = EPOCH(L.boot); append(n); L.stage = MARKING
#endif
    :: else
    fi
}

inline reconcile(l) {
    if
    :: L.stage == ASKING -> align(l); L.stage = RESTORING
    :: else
    fi;
    if
    :: L.stage == RESTORING && l.stage != ASKING -> restore(l)
    :: else
    fi;
    L.to_answer = L.to_answer || l.fetches
}

inline fence(new_boot) {
    L.peer_boot = new_boot; L.peer_stage = ASKING; L.acknowledged = UNKNOWN; L.to_answer = false; close_downloads();
#ifndef BELIEVE_AN_OLD_SYNC
    L.peer_durable = 0
#endif
}

inline on_update(l) {
    a = l.to;
    if
    :: l.boot > L.peer_boot -> fence(l.boot)
    :: else
    fi;
    if
#if defined(FROM_ANY_BOOT)
    :: l.to_boot == L.boot ->
#elif defined(TO_ANY_BOOT)
    :: l.boot == L.peer_boot ->
#else
    :: l.boot == L.peer_boot && l.to_boot == L.boot ->
#endif
        L.peer_stage = MAX(L.peer_stage, l.stage);
        accept(L.copy, l.first, l.entries);
        if
        :: l.repairs -> reconcile(l)
        :: else
        fi;
        L.peer_durable = (l.stage == ASKING -> L.peer_durable : MAX(L.peer_durable, l.durable));
        if
        :: l.stage != ASKING && l.copy > L.acknowledged ->
            L.acknowledged = l.copy;
            L.stage = (L.stage == MARKING && L.acknowledged >= LEN(L.own) -> READY : L.stage)
        :: else
        fi
    :: else
    fi;
    /* Forgetting what will not be read again saves states. */
    L.to_answer = L.to_answer && L.peer_stage < MARKING
}

/* A write is all or nothing, so one that a crash loses is one that never began. The end hears of it later. */
inline write() { disk[a].own = L.own; disk[a].copy = L.copy; disk[a].marked = MARKED(L); L.writing = true }

inline on_stored() { L.own_durable = LEN(disk[a].own); L.copy_durable = LEN(disk[a].copy); L.marked = disk[a].marked; L.writing = false }

inline restart() {
    restarts++;
    L.own = disk[a].own; L.copy = disk[a].copy;
    on_stored();
    L.boot++; L.stage = ASKING;
    if /* a backup that can no longer be used only adds states */
    :: restarts == RESTARTS -> for (b : 0 .. 1) { backup[b].own = 0; backup[b].copy = 0; backup[b].marked = 0 }
    :: else
    fi;
    fence(0);
#ifdef TRUST_THE_DISK
    L.stage = READY
#endif
}

/* No application hears of an epoch, so one counts as told only with a later entry. */
inline tell(author) {
    for (i : 1 .. RESTARTS) { n = MAX(LEN(prefix) - 1, 0); prefix = (AT(prefix, n) > 7 -> HEAD(prefix, n) : prefix) }
    check(one_order, STARTS(prefix, told[author]) || STARTS(told[author], prefix));
    told[author] = MAX(told[author], prefix);
#ifdef AFTER_BOTH
    for (i : 0 .. ALL - 1) { told_since = told_since | (AT(prefix, i) < 8 -> 1 << AT(prefix, i) & ~1 : 0) }
#endif
    skip
}

/* After each step: a READY end tells its applications what is agreed, cancels too, and the properties are checked. */
inline observe() {
    lost_disk[a] = lost_disk[a] && L.stage != READY;
    if
    :: ANSWERS(L) ->
#if defined(ANSWER_AT_ONCE)
        prefix = L.own;
#elif defined(ANSWER_FROM_ONE_DISK)
        prefix = HEAD(L.own, L.own_durable);
#else
        prefix = HEAD(L.own, MAX(0, MIN(L.acknowledged, L.own_durable)));
#endif
        tell(a);
#ifdef TELL_BEFORE_THE_AUTHORS_SYNC
        prefix = HEAD(L.copy, L.copy_durable);
#else
        prefix = HEAD(L.copy, MIN(L.copy_durable, L.peer_durable));
#endif
        tell(PEER);
        prefix = 0;
        for (i : 0 .. ALL - 1) { prefix = prefix | 1 << AT(L.own, i) }
        check(nothing_comes_back, (prefix & denied) == 0);
        denied = denied | (written[a] & ~prefix);
        for (i : 0 .. ALL - 1) { prefix = prefix | 1 << AT(L.copy, i) }
        check(new_ledger_stays, (told_since & ~prefix) == 0)
    :: else
    fi;
    for (b : 0 .. 1) {
        check(nothing_told_is_lost,
            ledger[b].stage != READY || (STARTS(ledger[b].own, told[b]) && STARTS(ledger[b].copy, told[1 - b])));
        check(two_disks,
            lost_disk[b] || (STARTS(disk[b].own, told[b]) && STARTS(disk[b].copy, told[1 - b])));
        check(one_history, ledger[b].stage < MARKING || ledger[1 - b].stage == ASKING || STARTS(ledger[b].own, ledger[1 - b].copy))
    }
    skip
}

#define EXPECTING(e) (e.acknowledged < e.own_durable || e.peer_durable < LEN(e.copy) || e.stage != READY || e.peer_stage != READY)
#define SETTLED(x) (!EXPECTING(ledger[x]) && disk[x].own == ledger[x].own && disk[1 - x].copy == ledger[x].own)

/*
 * Faults stop and held updates are lost. An end sends only if its retry timer runs, or to answer a retry.
 * That must be enough, from every state, to make both ends READY with the same ledger on both disks.
 */
inline calm() {
    turn = 0; b = false;
    do
    :: turn < 8 * ALL && !(SETTLED(0) && SETTLED(1)) ->
        a = turn % 2;
        write(); on_stored();
        if
        :: EXPECTING(L) || b -> b = EXPECTING(L); next_update(update, ALL); on_update(update)
        :: else
        fi;
        turn++
    :: else -> break
    od;
    check(reconciling_ends, SETTLED(0) && SETTLED(1))
}

/*
 * Whatever has been lost so far, an end that is fetching has all that it lacks after one more round trip, unless
 * the peer has restarted.
 */
inline one_round_trip(end) {
    a = end;
    if
    :: L.own_target != UNKNOWN && L.peer_boot == ledger[PEER].boot ->
        next_update(update, 0); on_update(update);
        next_update(update, ALL); update.entries = 0; on_update(update);
        check(restored_at_once, L.stage > RESTORING)
    :: else
    fi
}

inline put(target, source) {
    target.own = source.own; target.copy = source.copy; target.own_durable = source.own_durable; target.copy_durable = source.copy_durable;
    target.stage = source.stage; target.peer_boot = source.peer_boot; target.peer_stage = source.peer_stage;
    target.acknowledged = source.acknowledged; target.own_target = source.own_target; target.copy_target = source.copy_target;
    target.marked = source.marked; target.peer_durable = source.peer_durable; target.to_answer = source.to_answer; target.asked = source.asked; target.writing = source.writing
}

inline put_disk(target, source) { target.own = source.own; target.copy = source.copy; target.marked = source.marked }

inline put_back() {
    for (a : 0 .. 1) { put(L, saved[a]); put_disk(disk[a], saved_disk[a]) }
    skip
}

/* Try a round trip and a calm from here, and put all back after each, so that they add no states. */
inline look_ahead() {
    for (a : 0 .. 1) { put(saved[a], L); put_disk(saved_disk[a], disk[a]) }
    for (turn : 0 .. 1) { one_round_trip(turn); put_back() }
    calm();
    put_back()
}

inline wipe() { lost_disk[a] = true; disk[a].own = 0; disk[a].copy = 0; disk[a].marked = 0; restart() }

/* With AFTER_BOTH, the first two restarts wipe both disks at once, and the usual limit holds from then on. */
#if defined(BOTH_DISKS)
#define MAY_LOSE (restarts < RESTARTS)
#elif defined(AFTER_BOTH)
#define MAY_LOSE (restarts > 0 && restarts < RESTARTS && !lost_disk[1 - _pid])
#else
#define MAY_LOSE (restarts < RESTARTS && !lost_disk[1 - _pid])
#endif
#ifdef AFTER_BOTH
#define MAY_CRASH (restarts > 0 && restarts < RESTARTS)
#else
#define MAY_CRASH (restarts < RESTARTS)
#endif
#ifdef APPEND_WHILE_RESTORING
#define MAY_APPEND (MINE.stage == READY || MINE.stage == RESTORING)
#else
#define MAY_APPEND (MINE.stage == READY)
#endif
#define MINE  ledger[_pid]
#define SLOT  held[_pid % HELD]
#define DIRTY (MINE.own != disk[_pid].own || MINE.copy != disk[_pid].copy || MARKED(MINE) != disk[_pid].marked)

inline send(most) { d_step { a = _pid; next_update(update, most); on_update(update); observe() } }
inline hold(most) { d_step { a = _pid; next_update(SLOT, most) } }

active [2] proctype End() {
    do
    :: d_step {
           MAY_APPEND && appends < APPENDS ->
           a = _pid; appends++; written[a] = written[a] | 1 << appends; append(appends)
       }
    :: d_step { !MINE.writing && DIRTY -> a = _pid; write() }
    :: d_step { MINE.writing -> a = _pid; on_stored(); observe() }

    :: send(0)
    :: send(1)
    :: send(ALL)
#if HELD
    :: hold(1)
    :: hold(ALL)
    :: d_step { SLOT.sent && SLOT.to != _pid -> on_update(SLOT); observe() }
#endif

    :: d_step { MAY_CRASH -> a = _pid; restart(); observe() }
    :: d_step { MAY_LOSE -> a = _pid; wipe(); observe() }
#ifdef AFTER_BOTH
    :: d_step { restarts == 0 -> a = 0; wipe(); a = 1; wipe(); told_since = 0 }
#endif
    :: d_step {
           _pid < BACKUPS && restarts < RESTARTS ->
           put_disk(backup[_pid], disk[_pid])
       }
    :: d_step { /* The backup and the disk change places, so either may come back later. */
           _pid < BACKUPS && MAY_LOSE ->
           a = _pid; lost_disk[a] = true;
           put_disk(saved_disk[a], disk[a]); put_disk(disk[a], backup[a]); put_disk(backup[a], saved_disk[a]);
           restart(); observe()
       }

    :: d_step { _pid == 0 -> look_ahead() }
    od
}
