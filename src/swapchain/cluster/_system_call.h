/* An experiment: all nodes change their variant together, every 2^24 ticks of the processor's clock. */

#pragma once
#include <sys/syscall.h>

enum { USUAL, CONTROL, EXTRA_RECV, FETCH_FIRST, BARE_FUTEX, BARE_SOCKETS, FETCH_MORE, VARIANTS };

static inline __attribute__((always_inline)) int variant(void) { return (__builtin_ia32_rdtsc() >> 24) % VARIANTS; }

static inline __attribute__((always_inline)) long system_call(long number, long a, long b, long c, long d) {
    register long fourth __asm__("r10") = d, fifth __asm__("r8") = 0, sixth __asm__("r9") = 0;
    __asm__ volatile("syscall" : "+a"(number) : "D"(a), "S"(b), "d"(c), "r"(fourth), "r"(fifth), "r"(sixth) : "rcx", "r11", "memory");
    return number;
}
