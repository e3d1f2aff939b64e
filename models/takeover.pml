/*
 * How a site moves off a machine that has fallen silent, as in cluster/host/takeover.py and cluster/host/join.py.
 *
 * The site is on machine 0, which may only seem to be lost: any step may wait for any time. Its heir is machine 1.
 * The move is decided at any moment (see ballots.pml), and each machine takes it up when it hears of it, or never.
 * Any host may restart, and one folder may go back to any earlier contents. With -DAGAIN a second may, once the first
 * is no longer old: see cluster/host/second_copy.py. With -DCLOCK the model follows the site's
 * clock and its answers, and otherwise its ledger. With -DFILES the one loss may also be a mirror's file under a running
 * host. With -DBOTH any copies may be lost besides, and the heir must then say so: see cluster/host/restoring.py.
 * With -DVOUCH_UNLESS_FOUND_OLD a holder vouches after a restart too, unless its reservation shows that it lacks a write.
 */

#ifndef N
#define N 3
#endif
#ifndef STARTS
#define STARTS 2
#endif
#define LAST     2 /* the highest limit, and the most choices of a mirror */
#define HEIR     1
#define NOBODY   N
#define ALL      ((1 << N) - 1)
#define MAJORITY (N / 2 + 1)
#define BIT(i)   (1 << (i))
#define HAS(set, i) (((set) >> (i)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* On each machine's disk */
byte moved;     /* the machines that have taken up the move. They no longer hear the others. */
byte limit[N];  /* machine 0's reservation, as in join.pml */
byte choice[N];
byte in_doubt;  /* the machines that know that their copy may be old. Only -DBOTH keeps track. */
byte has_write; /* the machines that have the site's write: on its own disk, or as a mirror */
byte renewed;   /* the holders for which a majority has recorded a reservation from after that write */

/* In each host's memory, which it hands over when it takes up the move */
byte sure = ALL; /* it has heard enough others since it last started */
byte vouches;    /* it has had a complete mirror of the site since then */

/* The old host of machine 0 */
bool running = true, asking;
byte acks, usable, mirror = NOBODY;
byte leases; /* the machines whose lease it holds */

byte holder[LAST + 1], choices, starts;
bool decided, lost_a_folder;
byte old; /* the machines whose folders have gone back, with -DAGAIN */

/* The heir */
bool restored, serving, its_write, said;
byte its_clock;

/* The truth */
byte used;
bool confirmed;

#include "property.pml"
PROPERTY(time_is_new);
PROPERTY(nothing_lost);
PROPERTY(loss_is_said);
PROPERTY(one_site_answers);
PROPERTY(never_moved); /* false, and checked only to show that the heir can serve without machine 0 */

hidden byte k, set, its_choice;

#ifdef NO_FENCE
#define HEARS_0(i) true
#else
#define HEARS_0(i) !HAS(moved, i)
#endif

#ifdef HELP_WHILE_UNSURE
#define HELPS_0(i) (running && HEARS_0(i))
#else
#define HELPS_0(i) (running && HEARS_0(i) && HAS(sure, i))
#endif

#ifdef MOVE_AT_ONCE
#define LEASE_IS_OVER(i) true
#else
#define LEASE_IS_OVER(i) !HAS(leases, i)
#endif

#ifdef NO_LEASES
#define MAY_ANSWER true
#else
#define MAY_ANSWER (N - 1 - COUNT(leases) < MAJORITY)
#endif

/* Host i may rely on what these machines say, of which it is one. */
#ifdef COUNT_THE_UNSURE
#define ENOUGH(i, set) (COUNT(set) >= MAJORITY)
#else
#define ENOUGH(i, set) (COUNT(set) - 1 > N - MAJORITY || (HAS(sure, i) && COUNT((set) & sure) >= MAJORITY))
#endif

#ifdef SKIP_THE_HOLDER
#define MIRROR_IS_THERE true
#elif defined(TRUST_ANY_HOLDER)
#define MIRROR_IS_THERE (its_choice && HAS(set, holder[its_choice]))
#else
#define MIRROR_IS_THERE (its_choice && HAS(set, holder[its_choice]) && (HAS(vouches, holder[its_choice]) || HAS(set, 0)))
#endif

#ifdef BOTH
#define DOUBT(i) in_doubt = in_doubt | BIT(i)
#else
#define DOUBT(i) skip
#endif

#ifdef TRUST_WHAT_IS_LEFT
#define IS_WHOLE(i) HAS(set, i)
#else
#define IS_WHOLE(i) HAS(set & ~in_doubt, i)
#endif

inline lose_copy(i) {
    has_write = has_write & ~BIT(i); DOUBT(i); mirror = (mirror == i -> NOBODY : mirror);
#ifndef VOUCH_FOR_A_LOST_FILE
    vouches = vouches & ~BIT(i)
#endif
}

/* Takes in the reservations of the machines in `set`. */
inline cover(i) {
    for (k : 0 .. N - 1) {
        if
        :: HAS(set, k) -> limit[i] = MAX(limit[i], limit[k]); choice[i] = MAX(choice[i], choice[k])
        :: else
        fi
    }
    sure = sure | BIT(i)
}

inline restart(i) {
    starts++; sure = sure & ~BIT(i);
#ifndef VOUCH_UNLESS_FOUND_OLD
    vouches = vouches & ~BIT(i);
#endif
    acks = acks & ~BIT(i); /* it listens until its earlier answers have lapsed */
    running = running && i != 0; mirror = (mirror == i -> NOBODY : mirror);
    restored = restored && i != HEIR; serving = serving && i != HEIR
}

inline go_back(i) {
    lost_a_folder = true; DOUBT(i);
#ifdef AGAIN
    old = BIT(i);
#endif
    do
    :: limit[i] > 0 -> limit[i]--
    :: choice[i] > 0 -> choice[i]--
    :: has_write = has_write & ~BIT(i); break
    :: has_write = has_write & ~BIT(i); moved = moved & ~BIT(i); break
    :: moved = moved & ~BIT(i); break
    od
#ifdef VOUCH_UNLESS_FOUND_OLD
    ; vouches = vouches & ~(BIT(i) & renewed & ~has_write)
#endif
}

inline restore() {
    cover(HEIR); its_choice = choice[HEIR];
#ifdef CLOCK
    restored = true;
#ifdef FORGET_ITS_LIMIT
    its_clock = 1
#else
    its_clock = limit[HEIR] + 1
#endif
#else
    restored = MIRROR_IS_THERE; its_write = restored && (set & has_write);
    said = restored && !IS_WHOLE(0) && !IS_WHOLE(holder[its_choice])
#endif
}

#define PEERS(i) (HAS(moved, i) -> moved : ALL & ~moved)

/* With the machines of this set as those that answer */
#define HEARING(i, s) \
    :: d_step { (s) <= ALL && HAS(s, i) && !((s) & ~PEERS(i)) && !HAS(sure, i) && ENOUGH(i, s) -> set = s; cover(i) } \
    :: d_step { (s) <= ALL && i == HEIR && HAS(s, i) && !((s) & ~moved) && !restored && ENOUGH(i, s) -> set = s; restore() }
#define HEARING_4(i, s) HEARING(i, s) HEARING(i, s + 1) HEARING(i, s + 2) HEARING(i, s + 3)

#ifdef CLOCK
#define OWN_STEPS(i) \
    :: d_step { i < N && HELPS_0(i) -> leases = leases | BIT(i) } \
    :: d_step { i < N -> leases = leases & ~BIT(i) }
#else
#define OWN_STEPS(i) \
    :: d_step { i < N && running && HEARS_0(i) && !asking && choices < LAST && mirror != i -> choose(i) }
#endif

inline choose(i) {
    has_write = has_write | (HAS(has_write, 0) << i); vouches = vouches | BIT(i); in_doubt = in_doubt & ~BIT(i);
#ifdef VOUCH_UNLESS_FOUND_OLD
    renewed = renewed | (has_write & BIT(i));
#endif
    choices++; holder[choices] = i; choice[0] = choices; asking = true; acks = 0; mirror = i
}

#if defined(BOTH)
#define LOSSES_OF(i) :: d_step { i < N && (i != 0 || !running) -> lose_copy(i) }
#elif defined(FILES)
#define LOSSES_OF(i) :: d_step { i < N && i != 0 && !lost_a_folder -> lost_a_folder = true; lose_copy(i) }
#else
#define LOSSES_OF(i)
#endif

#define STEPS_OF(i) \
    LOSSES_OF(i) \
    :: d_step { i < N && decided && LEASE_IS_OVER(i) -> moved = moved | BIT(i); running = running && i != 0 } \
    :: d_step { i < N && starts < STARTS -> restart(i) } \
    :: atomic { i < N && starts < STARTS && !lost_a_folder -> restart(i); go_back(i) } \
    HEARING_4(i, 0) HEARING_4(i, 4) HEARING_4(i, 8) HEARING_4(i, 12)

#define STEPS_OF_OTHER(i) \
    :: d_step { i < N && asking && HELPS_0(i) -> limit[i] = limit[0]; choice[i] = choice[0]; acks = acks | BIT(i) } \
    OWN_STEPS(i) STEPS_OF(i)

#define OF_MIRROR (BIT(0) | BIT(holder[choice[0]]))
#define MIRRORED (running && !asking && mirror != NOBODY && HEARS_0(mirror))

active proctype Machines() {
    do
    STEPS_OF(0)
    STEPS_OF_OTHER(1)
    STEPS_OF_OTHER(2)
#if N > 3
    STEPS_OF_OTHER(3)
#endif

    :: decided = true
#ifdef AGAIN
    /* The host in machine 0's place and the holder of its mirror each get what the other has, and are old no longer. */
    :: d_step {
           choice[0] && !(OF_MIRROR & ~(moved & sure)) ->
#ifndef NO_SECOND_COPY
           has_write = has_write | (has_write & OF_MIRROR -> OF_MIRROR : 0);
#endif
           lost_a_folder = (old & ~OF_MIRROR) != 0; old = old & ~OF_MIRROR
       }
#endif
    :: d_step { running && asking && COUNT(acks) + 1 >= MAJORITY -> asking = false; acks = 0; usable = limit[0] }
#ifdef CLOCK
    :: d_step { running && !asking && limit[0] < LAST -> limit[0]++; asking = true }
    :: d_step { running && used < usable -> used++ }
    :: d_step { running && MAY_ANSWER -> check(one_site_answers, !serving) }
#else
    :: d_step { running -> has_write = has_write | 1 }
#ifdef TELL_AFTER_RENEWING
    :: d_step { MIRRORED && HAS(has_write, 0) -> has_write = has_write | BIT(mirror) }
    :: d_step { MIRRORED && HAS(has_write & renewed, mirror) -> confirmed = true }
#else
    :: d_step { MIRRORED && HAS(has_write, 0) -> has_write = has_write | BIT(mirror); confirmed = true }
#endif
#ifdef VOUCH_UNLESS_FOUND_OLD
    :: d_step { mirror != NOBODY -> renewed = renewed | (has_write & BIT(mirror)) }
#endif
#ifdef TELL_BEFORE_MIRRORING
    :: d_step { running && HAS(has_write, 0) -> confirmed = true }
#endif
#endif

    /* The heir needs a majority for its own reservation. */
    :: d_step { restored && COUNT(moved & sure) >= MAJORITY -> serving = true }
    :: d_step {
           serving ->
#ifdef CLOCK
           check(time_is_new, its_clock > used);
#elif defined(BOTH)
           check(loss_is_said, its_write || !confirmed || said);
#else
           check(nothing_lost, its_write || !confirmed);
#endif
#ifdef ONLY
           check(never_moved, HAS(moved, 0) || !(used || confirmed))
#endif
       }
    od
}
