/* The datagrams of _native.c, which other compiled code sends and receives too. */

#include <Python.h>
#include <sys/socket.h>

#include "_system_call.h"

__attribute__((weak)) char datagram_room[1 << 17]; /* one copy for all of mypyc's modules */

/* 1 if it is sent, 0 if there is no room, and -1 with an exception. */
static inline int send_datagram(int inbox, const char *bytes, size_t size) {
    long sent = system_call(SYS_sendto, inbox, (long)bytes, size, MSG_DONTWAIT);
    if (sent >= 0) return 1;
    if (sent == -EAGAIN) return 0;
    errno = -sent;
    PyErr_SetFromErrno(PyExc_OSError);
    return -1;
}

/* Bytes, or None. A turn has about three, for which this is quicker than `recvmmsg` and its headers. */
static inline PyObject *receive_datagram(int inbox) {
    long size = system_call(SYS_recvfrom, inbox, (long)datagram_room, sizeof datagram_room, MSG_DONTWAIT);
    return size < 0 ? Py_NewRef(Py_None) : PyBytes_FromStringAndSize(datagram_room, size);
}
