/*
 * What a restarted end waits for, as in protocol/nodes/restart_wait.py, endpoint.py and verdicts.py. The sequencer
 * crashes, with one chain that it has booked. The relays are left out: a pair may open at an end once both ends
 * have leased.
 *
 * Halves never fade. The booking, the notice of the restart and the answer may each take any time, and each reading
 * of a clock may be off by ERROR either way. The follower may crash too.
 */

#define ERROR  1
#define EXPIRY 4
#define LAST   7
#define BEFORE_CLOSE (now - ERROR < EXPIRY - ERROR)

byte now;

/* The sequencer */
bool leased, opened, restarted, loaded_over, judged, ended;

/* The follower */
bool booked, far_leased, far_over, far_opened, far_crashed, missed, heard;
bool named;  /* its answer names the chain */
byte far_end; /* and gives this time */

#include "property.pml"
PROPERTY(other_end_has_it);
PROPERTY(verdict_first);
PROPERTY(waits_out_the_lease); /* false, and checked only to show that the wait can end early */

#ifdef LATE_BOOKING
#define MAY_BOOK true
#else
#define MAY_BOOK (!heard)
#endif

#if defined(NO_WAIT)
#define WAITED true
#elif defined(TRUST_THE_CLOCK)
#define WAITED (heard && now + ERROR >= far_end - ERROR)
#else
#define WAITED (heard && now + ERROR >= far_end + 2 * ERROR)
#endif

inline on_peer_restarted() {
    heard = true;
#ifndef KEEP_UNLEASED
    far_over = far_over || (booked && !far_leased);
#endif
    far_end = (far_leased && !far_over -> EXPIRY : 0);
#ifndef NAME_NO_CHAINS
    named = missed || (far_leased && !far_over && !far_opened)
#endif
}

active proctype Ends() {
    do
    :: d_step { now < LAST -> now++ }

    :: d_step { !restarted && !leased -> leased = true }
    :: d_step { !restarted && leased && far_leased && BEFORE_CLOSE -> opened = true }
    :: d_step { !restarted -> restarted = true }
    :: d_step {
           restarted && WAITED && !loaded_over -> loaded_over = true;
#ifdef ONLY
           check(waits_out_the_lease, !leased || now >= EXPIRY)
#endif
       }
    /* The follower's report, if it has one, comes before its watermark. */
    :: d_step {
           restarted && WAITED && !ended -> ended = true; judged = named || (far_opened && !far_crashed);
           check(verdict_first, judged || !(opened || far_opened) || far_crashed)
       }

    :: d_step { !booked && !far_crashed && MAY_BOOK -> booked = true }
    :: d_step { booked && !far_over && !far_leased -> far_leased = true }
    :: d_step { leased && far_leased && !far_over && BEFORE_CLOSE -> far_opened = true }
    :: d_step { far_opened && !far_over && BEFORE_CLOSE -> check(other_end_has_it, !loaded_over); far_over = true }
    :: d_step { far_leased && !far_over && now + ERROR >= EXPIRY + ERROR -> far_over = true; missed = !far_opened }
    :: d_step { !far_crashed -> far_crashed = true; far_over = true; missed = false }
    :: d_step { restarted && !heard -> on_peer_restarted() }
    od
}
