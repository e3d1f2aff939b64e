/*
 * The council, as in cluster/council/: Raft whose voters may come back with an old or an empty folder.
 *
 * No two leaders share a term, so all logs are paths in one tree of entries, and a log is known by its last entry.
 * A host may at any time take any entry that a leader has ever had, which covers lost, late and repeated messages.
 * Votes and acknowledgements are noted at once, and counted at any later time. A spoilt folder goes back to the
 * very beginning, from where late messages can bring it to any state that it has had.
 *
 * At first host 0 leads in term 1, and all are sure. With -DFROM and -DTO, the voters change between those sets of hosts.
 * With -DFOUNDING, all folders are empty at first, and nobody leads.
 * With -DTWIN, the first life of a host that was replaced may wake, with no doubt of its memory.
 * With -DSUCCESSORS, a host may make way for a successor, which keeps its name and standing if the folder is as it was.
 * With -DZONE, that set of hosts may lose all its folders at once, when the change to -DTO has spread the voters.
 */

#ifndef N
#define N 3
#endif
#ifndef TERMS
#define TERMS 3
#endif
#ifndef ENTRIES
#define ENTRIES 4 /* at most 6 */
#endif
#ifndef STARTS
#define STARTS 2
#endif
#define ALL ((1 << N) - 1)
#ifndef FROM
#define FROM ALL
#define TO   ALL
#endif
#ifndef STAND
#define STAND ALL /* the hosts that may stand for election */
#endif
#ifndef FAIL
#define FAIL ALL /* and those that may restart by themselves */
#endif

#define BIT(i)      (1 << (i))
#define HAS(set, i) (((set) >> (i)) & 1)
#define COUNT(set)  (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define MIN(a, b)   ((a) < (b) -> (a) : (b))

/* Who has said yes, and in which standing */
typedef Said { byte present; byte admitted; byte sure }

/* Each entry. The first is 0, and a child has a higher number than its parent. */
byte path[ENTRIES + 1];   /* itself and those before it */
byte made_in[ENTRIES + 1];
byte named[ENTRIES + 1];  /* the hosts whose present life is the last that its log names */
byte voters[ENTRIES + 1], former[ENTRIES + 1];
Said acks[ENTRIES + 1];
byte entries, decided;    /* the last that was made, and the last that is committed */

/* Each host */
byte term[N], last[N];
Said votes[N];
byte younger[N]; /* while it stands, the hosts whose lives have begun since */
byte standing, leading, sure = ALL, admitted = ALL;

byte terms = BIT(1), starts, old, emptied;
#ifdef TWIN
byte first_life[ENTRIES + 1], twin; /* as `named`, and the host whose first life has woken */
#define IS_TWIN(i) HAS(twin, i)
#else
#define IS_TWIN(i) false
#endif
#ifdef TERM_WITHOUT_LIFE
byte stood_in[N];
#endif
hidden byte k, lost;

#include "property.pml"
PROPERTY(nothing_lost);
PROPERTY(never_healed);  /* false, and checked only to show that a spoilt folder's host becomes sure */
PROPERTY(never_changed); /* the same for a change of voters */
PROPERTY(never_outlived); /* and for an election after the loss of a zone */
#ifdef ONLY
#define REACH(name, reached) check(name, !(reached))
#else
#define REACH(name, reached) skip
#endif

#define MAJORITY(set) (COUNT(set) / 2 + 1)
#ifdef ANY_MAJORITY
#define WITHOUT_DOUBT(said) said.present
#else
#define WITHOUT_DOUBT(said) said.sure
#endif
#ifdef COUNT_THE_EMPTY
#define WITH_A_FOLDER(said) said.present
#else
#define WITH_A_FOLDER(said) said.admitted
#endif
#ifdef VOTERS_ALONE /* which is also all that hosts can do who have forgotten that others joined */
#define UNANIMOUS(said) true
#else
#define UNANIMOUS(said) (said.present == ALL)
#endif
#define ENOUGH(set, said) (COUNT(WITHOUT_DOUBT(said) & set) >= MAJORITY(set) || \
    COUNT(WITH_A_FOLDER(said) & set) >= COUNT(set) - MAJORITY(set) + 2 || \
    ((said.present & set) == set && (UNANIMOUS(said) || COUNT(said.sure & set) > COUNT(set) - MAJORITY(set))))
#ifdef NEW_VOTERS_ALONE
#define QUORUM(e, said) ENOUGH(voters[e], said)
#else
#define QUORUM(e, said) (ENOUGH(voters[e], said) && (!former[e] || ENOUGH(former[e], said)))
#endif

#ifdef SURE_IN_ANY_LIFE
#define COUNTS_AS_SURE(i, e) HAS(sure, i)
#else
#define COUNTS_AS_SURE(i, e) (HAS(sure, i) && HAS(named[e], i))
#endif

#define HOLDS(i, e)      HAS(path[last[i]], e)
#define COMMITTED(e)     HAS(path[decided], e)
#define AS_NEW_AS(a, b)  (made_in[a] > made_in[b] || (made_in[a] == made_in[b] && a >= b))

/* Any two hosts if a third has the last decision and term, and no vote of its is under way. Or any minority of the voters. */
#define SPOILT(i)        (old | emptied | BIT(i))
#define VOTED            (votes[0].present | votes[1].present | votes[2 % N].present | votes[3 % N].present | votes[4 % N].present)
#define KNOWS_TERMS(j)   (term[j] >= made_in[1] && term[j] >= made_in[2] && term[j] >= made_in[entries])
#define KEEPS(j, i)      (j < N && !HAS(SPOILT(i) | VOTED, j) && HOLDS(j % N, decided) && KNOWS_TERMS(j % N))
#define IS_KEPT(i)       (KEEPS(0, i) || KEEPS(1, i) || KEEPS(2, i) || KEEPS(3, i) || KEEPS(4, i))
#define IN_MINORITY(i)   (COUNT(SPOILT(i)) <= MIN(COUNT(FROM), COUNT(TO)) / 2)
#define MAY_SPOIL(i)     (IN_MINORITY(i) || (COUNT(SPOILT(i)) <= 2 && IS_KEPT(i)))

#ifndef ZONE
#define ZONE 0
#endif
#ifdef VOTERS_IGNORE_ZONES
#define IS_SPREAD true
#else
#define IS_SPREAD (voters[decided] == TO && !former[decided])
#endif

inline say(said, i, e) {
    said.present = said.present | BIT(i);
    said.admitted = said.admitted | (admitted & BIT(i));
    said.sure = said.sure | (COUNTS_AS_SURE(i, e) -> BIT(i) : 0)
}

inline forget(said) { said.present = 0; said.admitted = 0; said.sure = 0 }

inline step_down(i) {
    for (k : 1 .. ENTRIES) {
        if
        :: HAS(leading, i) && made_in[k] == term[i] -> forget(acks[k])
        :: else
        fi
    }
#ifndef TERM_WITHOUT_LIFE
    forget(votes[i]);
#endif
    younger[i] = 0;
    leading = leading & ~BIT(i);
    standing = standing & ~BIT(i)
}

inline enter(i, t) {
    if
    :: t > term[i] -> step_down(i); term[i] = t
    :: else
    fi
}

/* `names` is the host whose life it names, as a set. */
inline append(names, new_voters, former_voters) {
    entries++;
    path[entries] = path[last[me]] | BIT(entries);
    made_in[entries] = term[me];
    named[entries] = named[last[me]] | names;
#ifdef TWIN
    first_life[entries] = first_life[last[me]] & ~(names);
#endif
    voters[entries] = new_voters;
    former[entries] = former_voters;
    last[me] = entries;
    say(acks[entries], me, entries)
}

inline restart(i) {
    step_down(i);
    sure = sure & ~BIT(i);
#ifndef ANY_LIFE_MAY_VOTE
    for (k : 0 .. N - 1) { younger[k] = younger[k] | (HAS(standing, k) -> BIT(i) : 0) }
#endif
    for (k : 0 .. ENTRIES) { named[k] = named[k] & ~BIT(i) }; skip
}

inline go_back() { starts++; restart(me); term[me] = 1; last[me] = 0 }

#define LEADS_IN(t, i) (i < N && HAS(leading, i) && term[i % N] == t)
#define IS_LED(t) (LEADS_IN(t, 0) || LEADS_IN(t, 1) || LEADS_IN(t, 2) || LEADS_IN(t, 3) || LEADS_IN(t, 4))

#ifdef SURE_BEFORE_COMMIT
#define SETTLED(e) true
#else
#define SETTLED(e) COMMITTED(e)
#endif

#define FOR_ENTRY(e) \
    :: d_step { /* take a leader's entries, and acknowledge them */ \
        e <= entries && made_in[e] >= term[me] -> \
        enter(me, made_in[e]); \
        last[me] = (HOLDS(me, e) -> last[me] : e); \
        for (k : 1 .. e) { \
            if \
            :: HAS(path[e], k) && made_in[k] == term[me] && IS_LED(term[me]) && !COMMITTED(k) -> say(acks[k], me, e) \
            :: else \
            fi \
        }; skip \
    } \
    :: d_step { /* take committed entries from an earlier leader's answer */ \
        e <= entries && COMMITTED(e) && !HOLDS(me, e) && made_in[e] < term[me] && !HAS(leading | standing, me) -> \
        last[me] = e \
    } \
    :: d_step { \
        e <= entries && !HAS(sure, me) && HOLDS(me, e) && HAS(named[e], me) && SETTLED(e) -> \
        REACH(never_healed, HAS(old | emptied, me)); \
        sure = sure | BIT(me); admitted = admitted | BIT(me); \
        old = old & ~BIT(me); emptied = emptied & ~BIT(me) \
    } \
    :: d_step { /* commit */ \
        e <= entries && HAS(leading, me) && made_in[e] == term[me] && !COMMITTED(e) && QUORUM(last[me], acks[e]) -> \
        check(nothing_lost, HAS(path[e], decided)); \
        REACH(never_changed, voters[e] != FROM && !former[e]); \
        decided = e; \
        for (k : 1 .. e) { \
            if \
            :: COMMITTED(k) -> forget(acks[k]) \
            :: else \
            fi \
        }; skip \
    }

#define FOR_HOST(i) \
    :: d_step { /* vote */ \
        i != me && HAS(standing, i) && !HAS(younger[i], me) && term[i] >= term[me] && AS_NEW_AS(last[i], last[me]) -> \
        enter(me, term[i]); \
        say(votes[i], me, last[i]) \
    } \
    :: d_step { /* name a life */ \
        HAS(leading, me) && entries < ENTRIES && !HAS(named[last[me]], i) && !IS_TWIN(i) -> \
        append(BIT(i), voters[last[me]], former[last[me]]) \
    }

#ifdef TERM_WITHOUT_LIFE
#define MAY_TAKE(t) (!HAS(terms, t) || stood_in[me] == t)
#define NOTE(t)     if :: stood_in[me] != t -> forget(votes[me]) :: else fi; stood_in[me] = t
#else
#define MAY_TAKE(t) !HAS(terms, t)
#define NOTE(t)     skip
#endif

#define FOR_TERM(t) \
    :: d_step { /* stand */ \
        t <= TERMS && t > term[me] && MAY_TAKE(t) && HAS(STAND, me) && entries < ENTRIES -> \
        enter(me, t); \
        NOTE(t); \
        terms = terms | BIT(t); \
        standing = standing | BIT(me); \
        say(votes[me], me, last[me]) \
    }

proctype host(byte me) {
    do
    FOR_TERM(2) FOR_TERM(3) FOR_TERM(4)
    FOR_HOST(0) FOR_HOST(1)
#if N > 2
    FOR_HOST(2)
#endif
#if N > 3
    FOR_HOST(3)
#endif
#if N > 4
    FOR_HOST(4)
#endif
    FOR_ENTRY(1) FOR_ENTRY(2)
#if ENTRIES > 2
    FOR_ENTRY(3)
#endif
#if ENTRIES > 3
    FOR_ENTRY(4)
#endif
#if ENTRIES > 4
    FOR_ENTRY(5)
#endif
#if ENTRIES > 5
    FOR_ENTRY(6)
#endif
    :: d_step { /* win */
        HAS(standing, me) && entries < ENTRIES && QUORUM(last[me], votes[me]) ->
        check(nothing_lost, HOLDS(me, decided) || term[me] < made_in[decided]);
        REACH(never_outlived, ZONE && emptied == ZONE && !(votes[me].present & ZONE));
        step_down(me);
        leading = leading | BIT(me);
        append(0, voters[last[me]], former[last[me]])
    }
    :: d_step { /* decide anything */
        HAS(leading, me) && entries < ENTRIES && COMMITTED(last[me]) -> append(0, voters[last[me]], former[last[me]])
    }
    :: d_step { /* begin or end a change of voters */
        FROM != TO && HAS(leading, me) && entries < ENTRIES && COMMITTED(last[me]) &&
        !(ZONE && voters[last[me]] == TO && !former[last[me]]) /* an exchange is never undone */ ->
        if
        :: former[last[me]] -> append(0, voters[last[me]], 0)
        :: else -> append(0, (FROM ^ TO ^ voters[last[me]]), voters[last[me]])
        fi
    }
    :: d_step {
        starts < STARTS && HAS(FAIL, me) && !(old & ~BIT(me)) && MAY_SPOIL(me) ->
        go_back(); old = BIT(me); emptied = emptied & ~BIT(me); admitted = admitted | BIT(me)
    }
    :: d_step {
        starts < STARTS && HAS(FAIL, me) && MAY_SPOIL(me) ->
        go_back(); emptied = emptied | BIT(me); old = old & ~BIT(me); admitted = admitted & ~BIT(me)
    }
    :: d_step { starts < STARTS && HAS(FAIL, me) -> starts++; restart(me) }
    :: d_step { /* a power cut of all */
        starts < STARTS && me == 0 -> starts++;
        for (k : 0 .. ENTRIES) { named[k] = 0; forget(acks[k]) }
#ifndef TERM_WITHOUT_LIFE
        for (k : 0 .. N - 1) { forget(votes[k]) }
#endif
        for (k : 0 .. N - 1) { younger[k] = 0 }
        sure = 0; leading = 0; standing = 0
    }
#ifdef SUCCESSORS
    :: d_step { HAS(leading | standing, me) -> step_down(me) } /* all else that it knows is saved */
#ifdef TRUST_ANY_FOLDER
    :: d_step { starts < STARTS && !old && MAY_SPOIL(me) -> starts++; step_down(me); term[me] = 1; last[me] = 0; old = BIT(me) }
#endif
#endif
#if ZONE
    :: d_step { /* a zone is lost with its disks */
        starts < STARTS && me == 0 && !old && !emptied && IS_SPREAD -> starts++;
        for (lost : 0 .. N - 1) {
            if
            :: HAS(ZONE, lost) -> restart(lost); term[lost] = 1; last[lost] = 0
            :: else
            fi
        }
        emptied = ZONE; admitted = admitted & ~ZONE
    }
#endif
#ifdef TWIN
    :: d_step {
        starts == STARTS && !twin && !old && MAY_SPOIL(me) && HAS(sure, me) && !HAS(first_life[decided], me) ->
        restart(me); term[me] = 1; last[me] = 0;
        twin = BIT(me); sure = sure | BIT(me);
        for (k : 0 .. ENTRIES) { named[k] = named[k] | (first_life[k] & BIT(me)) }; skip
    }
#endif
    od
}

init {
    byte i;
    atomic {
        path[0] = 1; made_in[0] = 1; named[0] = ALL; voters[0] = FROM; leading = 1;
#ifdef FOUNDING
        named[0] = 0; leading = 0; sure = 0; admitted = 0;
#endif
#ifdef TWIN
        first_life[0] = ALL;
#endif
        for (i : 0 .. N - 1) { term[i] = 1; run host(i) }
    }
}
