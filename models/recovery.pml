/*
 * How the machines of a `run` go on after some are lost, as in cluster/recovery/.
 *
 * Any step may wait for any time, which covers pauses, partitions and dead machines, and any machine may be suspected
 * at any time. One machine may lose its folder. Each machine's files are one set of checkpoints: of a checkpoint that
 * counts, every member has a copy. A checkpoint is named after the generation that made it.
 */

#ifndef N
#define N 3
#endif
#ifndef LAST
#define LAST 3 /* generation */
#endif
#define ALL ((1 << N) - 1)
#define HAS(set, i) (((set) >> (i)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3))
#define MAJORITY (N / 2 + 1)

/* On each machine's disk */
byte promised[N], accepted[N];
byte kept[N];   /* the newest checkpoint that it knows to count; 0 is the start */
byte result[N]; /* the generation whose summary it has accepted */
byte files[N];  /* a set of checkpoints */

/* In each machine's memory */
byte running[N]; /* the generation for which its files are in place */
byte unsure;     /* a set: it has accepted nothing since it started */

/* Each generation, as its proposer has heard and chosen it */
byte members[LAST + 1], base[LAST + 1], carried[LAST + 1], best[LAST + 1];
bool chosen[LAST + 1];
byte newest, wiped;

byte shown; /* the result that some machine has printed */

#include "property.pml"
PROPERTY(one_result);
PROPERTY(can_go_back);
PROPERTY(never_recovered); /* false, and checked only to show that a recovery can finish */

#define EACH(set, P, g) ((!HAS(set, 0) || P(0, g)) && (!HAS(set, 1) || P(1, g)) && (!HAS(set, 2) || P(2, g)) && (!HAS(set, N - 1) || P(N - 1, g)))
#define HOW_MANY(P, g) (P(0, g) + P(1, g) + P(2, g) + (N > 3 && P(N - 1, g)))
#define ACCEPTED(i, g) (accepted[i] == g)
#define SAVED(i, g)    (running[i] == g && HAS(files[i], g))
#define KNOWS(i, g)    (accepted[i] == g && kept[i] == g)
#define FINISHED(i, g) (accepted[i] == g && result[i] != 0)
#define HOLDS(i, c)    HAS(files[i], c)

#if defined(NO_MAJORITY)
#define QUORUM(set) (set)
#elif defined(TRUST_A_NEW_MACHINE)
#define QUORUM(set) (COUNT(set) >= MAJORITY)
#else
#define QUORUM(set) (set == ALL || (COUNT(set) >= MAJORITY && (!(set & unsure) || COUNT(set) - 1 > N - MAJORITY)))
#endif

#ifdef INSTALL_AT_ONCE
#define AGREED(g) true
#else
#define AGREED(g) EACH(members[g], ACCEPTED, g)
#endif

#ifdef KEEP_BEFORE_COPYING
#define COPIED(g) HAS(files[i], g)
#else
#define COPIED(g) EACH(members[g], SAVED, g)
#endif

#ifdef DELETE_AT_ONCE
#define ALL_KNOW(g) (kept[i] == g)
#else
#define ALL_KNOW(g) EACH(members[g], KNOWS, g)
#endif

#ifdef SHOW_AT_ONCE
#define FINAL(g) true
#else
#define FINAL(g) (HOW_MANY(FINISHED, g) >= MAJORITY)
#endif

#ifdef NO_FENCE
#define ACTIVE (running[i] && running[i] == accepted[i])
#else
#define ACTIVE (running[i] && running[i] == promised[i])
#endif

inline promise(g) {
    promised[i] = g; members[g] = members[g] | (1 << i);
    if
    :: accepted[i] > best[g] -> best[g] = accepted[i]; base[g] = kept[i]; carried[g] = result[i]
    :: accepted[i] == best[g] ->
       base[g] = (kept[i] > base[g] -> kept[i] : base[g]); carried[g] = (result[i] -> result[i] : carried[g])
    :: else
    fi;
#ifdef FORGET_THE_RESULT
    carried[g] = 0
#endif
}

/* A generation's members are those that promised. Only the newest is proposed: an older one lacks its promises. */
active [N] proctype Machine() {
    byte i = _pid;
    do
    :: d_step { i == 0 && newest < LAST -> newest++ }
    :: d_step { newest > promised[i] && !chosen[newest] && !HAS(members[newest], i) -> promise(newest) }
    :: d_step { i == 0 && !chosen[newest] && QUORUM(members[newest]) -> chosen[newest] = true; best[newest] = 0 }
    :: d_step {
           chosen[promised[i]] && accepted[i] < promised[i] -> accepted[i] = promised[i];
           kept[i] = base[accepted[i]]; result[i] = carried[accepted[i]]; unsure = unsure & ~(1 << i)
       }

    /* It fetches the base, and deletes every other checkpoint. The base must have outlived the loss of a folder. */
    :: d_step {
           accepted[i] && accepted[i] == promised[i] && running[i] != accepted[i] && !result[i] && !HAS(unsure, i) && AGREED(accepted[i]) ->
           check(can_go_back, !kept[i] || HOW_MANY(HOLDS, kept[i]) > 0 || accepted[i] < newest);
           files[i] = (HOW_MANY(HOLDS, kept[i]) > 0 -> 1 << kept[i] : 0); running[i] = accepted[i]
       }
    :: d_step { ACTIVE -> files[i] = files[i] | (1 << running[i]) }
    :: d_step { ACTIVE && COPIED(running[i]) -> kept[i] = running[i] }
    :: d_step { ACTIVE && ALL_KNOW(running[i]) -> files[i] = 1 << running[i] }

    :: d_step { ACTIVE && !result[i] -> result[i] = running[i] }
    :: d_step {
           result[i] && FINAL(accepted[i]) -> check(one_result, !shown || shown == result[i]); shown = result[i];
#ifdef ONLY
           check(never_recovered, !base[shown] || members[shown] == ALL)
#endif
       }

    /* A restart ends its connections, so no proposer counts on its earlier promise. */
    :: d_step {
           !wiped && (chosen[newest] || !HAS(members[newest], i)) -> wiped = 1; unsure = unsure | (1 << i);
           promised[i] = 0; accepted[i] = 0; kept[i] = 0; result[i] = 0; files[i] = 0; running[i] = 0
       }
    od
}
