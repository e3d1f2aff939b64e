/* The functions of _native.c that other compiled code calls too. */

#include <Python.h>
#include <sys/socket.h>
#include <sys/stat.h>

/* 1 if it is sent, 0 if there is no room, and -1 with an exception. */
static inline int send_datagram(int inbox, const char *bytes, size_t size) {
    if (send(inbox, bytes, size, MSG_DONTWAIT) >= 0) return 1;
    if (errno == EAGAIN) return 0;
    PyErr_SetFromErrno(PyExc_OSError);
    return -1;
}

enum { LONGEST_DATAGRAM = 1 << 17 };

/* Its size, or -1 if none has come. A turn has about three, for which this is quicker than `recvmmsg` and its headers. */
static inline ssize_t receive_datagram(int inbox, char *room) { return recv(inbox, room, LONGEST_DATAGRAM, MSG_DONTWAIT); }

/* All that have come, end to end, as bytes. */
static inline PyObject *receive_datagrams(int inbox) {
    static char room[2 * LONGEST_DATAGRAM];
    PyObject *all = NULL;
    for (ssize_t size = 0; size >= 0;) {
        size_t used = 0;
        while (used <= LONGEST_DATAGRAM && (size = receive_datagram(inbox, room + used)) >= 0) used += size;
        PyObject *part = PyBytes_FromStringAndSize(room, used);
        if (all) PyBytes_ConcatAndDel(&all, part);
        else all = part;
        if (!all) break;
    }
    return all;
}

static inline int64_t find_inode(int folder, const char *name, int64_t least_size) {
    struct stat status;
    PyThreadState *thread = PyEval_SaveThread(); /* The disk may hang. */
    int failed = fstatat(folder, name, &status, 0);
    PyEval_RestoreThread(thread);
    return failed || status.st_size < least_size ? 0 : status.st_ino & INT64_MAX;
}
