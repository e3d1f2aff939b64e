/* The system calls of a node's turn. The C library's functions and `errno` lie on pages that are cold at every turn. */

#pragma once

#include <errno.h>
#include <sys/syscall.h>
#include <unistd.h>

/* Any further arguments are 0. An error comes back as its number, negated. */
static inline __attribute__((always_inline)) long system_call(long number, long a, long b, long c, long d) {
#ifdef __x86_64__
    register long r10 __asm__("r10") = d, r8 __asm__("r8") = 0, r9 __asm__("r9") = 0;
    __asm__ volatile("syscall" : "+a"(number) : "D"(a), "S"(b), "d"(c), "r"(r10), "r"(r8), "r"(r9) : "rcx", "r11", "memory");
    return number;
#else
    long result = syscall(number, a, b, c, d, 0L, 0L);
    return result < 0 ? -errno : result;
#endif
}
