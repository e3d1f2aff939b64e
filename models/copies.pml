/*
 * Three copies of one site's writes, as journal/three-copies.md sets them out. The code is in cluster/copies/.
 *
 * The council is taken to work, so its map is one set of variables. Each epoch has one owner, which may go on for any
 * time after the next has begun. A write names the one before it, and only an owner's last can be unconfirmed. A copy's
 * *tip* is the last write that an owner has sent it, with that owner's epoch. The writes before it may come later.
 *
 * A machine may restart with its folder, with a backup, or empty, which also stands for its loss. At most two are spoilt
 * in those ways, and one of them by a backup, until three whole copies are listed again.
 * With -DZONE, that set of machines may instead lose all its disks at once. An owner never lists only those.
 */

#ifndef N
#define N 4 /* or 3 or 5 */
#endif
#ifndef EPOCHS
#define EPOCHS 2
#endif
#ifndef WRITES
#define WRITES 1
#endif
#ifndef LISTS
#define LISTS 2 /* changes of the list */
#endif
#ifndef STARTS
#define STARTS 2
#endif
#define ALL ((1 << N) - 1)
#ifndef HEIRS
#define HEIRS ALL
#endif
#ifndef FAIL
#define FAIL ALL
#endif
#ifndef BACKUPS
#define BACKUPS 0 /* the machines of which one may have a backup taken */
#endif
#ifndef ZONE
#define ZONE 0
#endif

#define BIT(i)       (1 << (i))
#define HAS(set, i)  (((set) >> (i)) & 1)
#define COUNT(set)   (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define WITHIN(a, b) (((a) & ~(b)) == 0)

/* The map */
byte epoch = 1, version, listed = 7;
byte wanted[LISTS + 1]; /* in each version, the listed machines and those that must still keep what they have */

/* Each write. The first is 0. */
byte path[WRITES + 1]; /* itself and those before it */
byte writes, confirmed;

/* Each machine */
typedef Disk {
    byte tip_epoch; byte tip; byte held;
    byte sent_in; /* the version that its sender knew */
    bool partial  /* an heir that had no copy has begun to fetch one */
}
Disk disk[5], backup;
byte fence[N];   /* the latest epoch that this life knows of */
byte vouches = 7; /* those that have been sent their tip in this life */

/* Each epoch's owner */
#define GONE     0
#define READING  1
#define STARTING 2
#define SERVING  3
typedef Owner {
    byte phase; byte machine; byte list; byte known; /* the list and the version as it knows them */
    byte answered; byte copies; bool vouched; byte best_epoch;
    byte last; bool told; byte acked; byte asked
}
Owner owner[EPOCHS + 1];

byte starts, spoilt, old, backed_up;
bool restarted;
hidden byte k, lost;

#include "property.pml"
PROPERTY(nothing_lost); /* an owner never goes on without a confirmed write */
PROPERTY(can_go_on);    /* an heir has all that it needs */
PROPERTY(never_spliced); /* false, and checked only to show that an heir starts though no copy is whole */

#define ANYWHERE   (disk[0].held | disk[1].held | disk[2].held | disk[3].held | disk[4].held)
#define IS_WHOLE(m, w) WITHIN(path[w], disk[m].held)
#define WHOLE_ONES(w) (IS_WHOLE(0, w) | IS_WHOLE(1, w) << 1 | IS_WHOLE(2, w) << 2 | IS_WHOLE(3, w) << 3 | IS_WHOLE(4, w) << 4)
#define ME owner[e]

#ifdef LONGEST_WINS
#define LATER(m) (COUNT(path[disk[m].tip]) > COUNT(path[ME.last]) || !ME.best_epoch)
#else
#define LATER(m) (disk[m].tip_epoch > ME.best_epoch || (disk[m].tip_epoch == ME.best_epoch && disk[m].tip > ME.last))
#endif

#if defined(TRUST_ONE_RESTARTED)
#define HEARD_ENOUGH ME.copies
#elif defined(COUNT_THE_EMPTY)
#define HEARD_ENOUGH (ME.vouched || COUNT(ME.answered) >= 2)
#else
#define HEARD_ENOUGH (ME.vouched || COUNT(ME.copies) >= 2 || ME.answered == ME.list)
#endif

#ifdef CONFIRM_ON_TWO
#define SYNCED (COUNT(ME.acked & ME.list) >= 2)
#else
#define SYNCED WITHIN(ME.list, ME.acked)
#endif

#ifdef LIST_BEFORE_SENDING
#define MAY_LIST(set) WITHIN((set) & ME.list, ME.acked)
#else
#define MAY_LIST(set) WITHIN(set, ME.acked)
#endif

#ifdef LIST_IGNORES_ZONES
#define IS_SPREAD(set) true
#else
#define IS_SPREAD(set) !WITHIN(set, ZONE)
#endif

#ifdef ANY_EPOCH_MAY_LIST
#define IN_FORCE true
#else
#define IN_FORCE (e == epoch)
#endif

#ifdef WHOLE_COPIES_ONLY
#define CAN_FETCH(w) WHOLE_ONES(w) & listed
#else
#define CAN_FETCH(w) WITHIN(path[w], ANYWHERE)
#endif

inline clear(d) { d.tip_epoch = 0; d.tip = 0; d.held = 0; d.sent_in = 0; d.partial = false }
inline copy(to, from) {
    to.tip_epoch = from.tip_epoch; to.tip = from.tip; to.held = from.held; to.sent_in = from.sent_in;
    to.partial = from.partial
}

inline end_reading(o) { o.answered = 0; o.copies = 0; o.vouched = false; o.best_epoch = 0 }

inline end(o) {
    end_reading(o);
    o.phase = GONE; o.machine = 0; o.list = 0; o.known = 0; o.last = 0; o.told = false; o.acked = 0; o.asked = 0
}

inline read(m) {
#ifndef NO_FENCE
    fence[m] = (fence[m] > e -> fence[m] : e);
#endif
    ME.answered = ME.answered | BIT(m);
    if
    :: disk[m].tip_epoch ->
        ME.copies = ME.copies | BIT(m);
        ME.vouched = ME.vouched || HAS(vouches, m);
        if
        :: LATER(m) -> ME.best_epoch = disk[m].tip_epoch; ME.last = disk[m].tip
        :: else
        fi
#ifdef COUNT_THE_PARTIAL
    :: disk[m].partial -> ME.copies = ME.copies | BIT(m)
#endif
    :: else
    fi
}

inline send(m) {
    fence[m] = e;
    disk[m].tip_epoch = e; disk[m].tip = ME.last; disk[m].sent_in = ME.known; disk[m].partial = false;
#ifdef TIP_WITHOUT_WRITE
    disk[m].held = (disk[m].held | (ME.phase == SERVING -> BIT(ME.last) : 0)) & path[ME.last];
#else
    disk[m].held = (disk[m].held | BIT(ME.last)) & path[ME.last];
#endif
    vouches = vouches | BIT(m);
    ME.acked = ME.acked | BIT(m)
}

#define FOR_MACHINE(m) \
    :: d_step { ME.phase == READING && HAS(ME.list & ~ME.answered, m) -> read(m) } \
    :: d_step { ME.phase >= STARTING && fence[m] <= e && (HAS(ME.list, m) || version < LISTS) -> send(m) } \
    :: d_step { /* the holder fetches the earlier writes */ \
        ME.phase == SERVING && e == epoch && HAS(listed & ME.acked & vouches, m) && IS_WHOLE(ME.machine, ME.last) -> \
        disk[m].held = path[ME.last] \
    }

inline change_list(set) {
    check(nothing_lost, HAS(path[ME.last], confirmed));
    version++; listed = set;
#ifdef DROP_AT_ONCE
    wanted[version] = listed;
#else
    wanted[version] = wanted[version - 1] | listed;
#endif
#ifndef KEEP_OLD_ACKS
    ME.acked = ME.acked & listed;
#endif
    ME.phase = SERVING; ME.list = listed; ME.known = version; ME.asked = 0
}

/* The owner confirms nothing from its asking until it hears of the change, so those are one step. */
#if defined(CONFIRM_WHILE_ASKING)
#define ASK(set) ME.asked = set
#elif defined(LIST_WITHOUT_COUNCIL)
#define ASK(set) if :: ME.phase == SERVING -> ME.list = set :: else -> change_list(set) fi
#else
#define ASK(set) change_list(set)
#endif

#define FOR_LIST(set) \
    :: d_step { \
        ME.phase >= STARTING && IN_FORCE && version < LISTS && HAS(set, ME.machine) && MAY_LIST(set) && \
        IS_SPREAD(set) && (set != ME.list || ME.phase == STARTING) -> ASK(set) \
    }

#define FETCHES       (ME.phase == READING && HEARD_ENOUGH && ME.best_epoch && fence[ME.machine] <= e)
#define LACKING       (path[ME.last] & ~disk[ME.machine].held)
#define FIRST_LACKING (LACKING & -LACKING)

proctype own(byte e) {
    do
    FOR_MACHINE(0) FOR_MACHINE(1) FOR_MACHINE(2)
    FOR_LIST(7)
#if N > 3
    FOR_MACHINE(3)
    FOR_LIST(11) FOR_LIST(13) FOR_LIST(14)
#endif
#if N > 4
    FOR_MACHINE(4)
    FOR_LIST(19) FOR_LIST(21) FOR_LIST(22) FOR_LIST(25) FOR_LIST(26) FOR_LIST(28)
#endif
    :: d_step { /* the heir fetches the next write on the way to the latest tip, from whoever has it */
        FETCHES && (FIRST_LACKING & ANYWHERE) ->
#ifdef ONLY
        check(never_spliced, WHOLE_ONES(ME.last));
#endif
        disk[ME.machine].held = disk[ME.machine].held | FIRST_LACKING;
        disk[ME.machine].partial = !disk[ME.machine].tip_epoch
    }
    :: d_step { FETCHES -> end_reading(ME); ME.last = 0 } /* a source falls silent, so it asks all again */
    :: d_step {
        FETCHES && !LACKING ->
        end_reading(ME); ME.phase = STARTING;
        k = ME.machine; send(k)
    }
#ifdef CONFIRM_WHILE_ASKING
    :: d_step { ME.asked && e == epoch && version < LISTS -> k = ME.asked; change_list(k) }
#endif
    :: d_step { /* the council lets the others drop what they have */
        ME.phase == SERVING && e == epoch && WITHIN(listed, WHOLE_ONES(ME.last) & vouches) -> wanted[version] = listed
    }
    :: d_step {
        ME.phase == SERVING && !ME.told && SYNCED ->
        check(nothing_lost, HAS(path[ME.last], confirmed) || HAS(path[confirmed], ME.last));
        check(nothing_lost, owner[epoch].phase < STARTING || HAS(path[owner[epoch].last], ME.last));
        confirmed = (HAS(path[confirmed], ME.last) -> confirmed : ME.last);
        ME.told = true
    }
    :: d_step {
        ME.phase == SERVING && ME.told && writes < WRITES ->
        writes++; path[writes] = path[ME.last] | BIT(writes);
        ME.last = writes; ME.told = false; ME.acked = 0
    }
    od
}

inline restart(m) {
    vouches = vouches & ~BIT(m);
#ifdef ACCEPT_BEFORE_CURRENT
    fence[m] = disk[m].tip_epoch;
#else
    fence[m] = epoch;
#endif
    for (k : 1 .. EPOCHS) {
        if
        :: owner[k].phase != GONE && owner[k].machine == m -> end(owner[k])
        :: else
        fi
    }; skip
}

#ifdef DROP_BY_ANY_MAP
#define DROPS_BY(v) (v <= version && !HAS(wanted[v % (LISTS + 1)], m))
#else
#define DROPS_BY(v) (v <= version && !HAS(wanted[v % (LISTS + 1)], m) && v > disk[m].sent_in)
#endif

proctype host(byte m) {
    do
    :: d_step { /* the council makes it the heir, and leaves the list as it is */
        epoch < EPOCHS && HAS(HEIRS, m) ->
        epoch++; fence[m] = epoch;
        owner[epoch].phase = READING; owner[epoch].machine = m; owner[epoch].list = listed; owner[epoch].known = version
    }
    :: d_step { /* by a map that may be old */
        disk[m].tip_epoch && (DROPS_BY(0) || DROPS_BY(1) || DROPS_BY(2) || DROPS_BY(3)) ->
        clear(disk[m]); vouches = vouches & ~BIT(m)
    }
    :: d_step { starts < STARTS && HAS(FAIL, m) -> restarted = true; starts++; restart(m) }
    :: d_step {
        starts < STARTS && HAS(FAIL, m) && COUNT(spoilt | BIT(m)) <= 2 ->
        spoilt = spoilt | BIT(m); clear(disk[m]); starts++; restart(m)
    }
    :: d_step { starts < STARTS && !backed_up && HAS(BACKUPS, m) -> backed_up = BIT(m); copy(backup, disk[m]) }
    :: d_step {
        starts < STARTS && HAS(backed_up, m) && COUNT(spoilt | BIT(m)) <= 2 ->
        spoilt = spoilt | BIT(m); old = BIT(m); copy(disk[m], backup); starts++; restart(m)
    }
#ifdef LATE_WRITE_COUNTS
    :: d_step { disk[m].tip_epoch == epoch -> vouches = vouches | BIT(m) } /* one that was sent to an earlier life */
#endif
    :: d_step { HAS(listed & ~old, m) && disk[m].tip_epoch -> check(can_go_on, CAN_FETCH(disk[m].tip)) }
    od
}

init {
    byte i;
    atomic {
        path[0] = 1; wanted[0] = 7;
        owner[1].phase = SERVING; owner[1].list = 7; owner[1].told = true; owner[1].acked = 7;
        for (i : 0 .. 2) { disk[i].tip_epoch = 1; disk[i].held = 1 }
        for (i : 0 .. N - 1) { fence[i] = 1; run host(i) }
        for (i : 1 .. EPOCHS) { run own(i) }
    }
    do
    :: d_step { /* unless machines have also restarted, one that is left can vouch for the tip */
        check(can_go_on, WITHIN(path[confirmed], ANYWHERE) && (restarted || (listed & vouches)))
    }
#if ZONE
    :: d_step { /* a zone is lost with its disks, even while a new holder is fetching its copy */
        starts < STARTS && !spoilt -> starts++; spoilt = ZONE;
        for (lost : 0 .. N - 1) {
            if
            :: HAS(ZONE, lost) -> clear(disk[lost]); restart(lost)
            :: else
            fi
        }; skip
    }
#endif
    :: d_step { /* the copies have been made again */
        spoilt && owner[epoch].phase == SERVING && wanted[version] == listed &&
        WITHIN(listed, vouches & WHOLE_ONES(owner[epoch].last)) -> spoilt = 0; old = 0
    }
    od
}
