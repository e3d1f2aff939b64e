/* Preloaded into a host. While the file $WITNESS_FAILING exists, writes and syncs in $WITNESS_FOLDER fail with EIO. */

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int fails(int file) {
    const char *flag = getenv("WITNESS_FAILING"), *folder = getenv("WITNESS_FOLDER");
    char link[32], path[4096] = "";
    int before = errno, failing = flag && folder && !access(flag, F_OK);
    if (failing) {
        snprintf(link, sizeof link, "/proc/self/fd/%d", file);
        failing = readlink(link, path, sizeof path - 1) > 0 && !strncmp(path, folder, strlen(folder));
    }
    errno = failing ? EIO : before;
    return failing;
}

#define FAILING(type, name, parameters, ...)                    \
    type name parameters {                                      \
        static type(*usual) parameters;                         \
        if (!usual) usual = dlsym(RTLD_NEXT, #name);            \
        return fails(file) ? -1 : usual(__VA_ARGS__);           \
    }

FAILING(ssize_t, write, (int file, const void *bytes, size_t size), file, bytes, size)
FAILING(ssize_t, pwrite, (int file, const void *bytes, size_t size, off_t at), file, bytes, size, at)
FAILING(ssize_t, pwrite64, (int file, const void *bytes, size_t size, off64_t at), file, bytes, size, at)
FAILING(int, fsync, (int file), file)
FAILING(int, fdatasync, (int file), file)
