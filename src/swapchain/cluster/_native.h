/* The datagrams of _native.c, which other compiled code sends and receives too. */

#include <Python.h>
#include <sys/socket.h>

#include "_system_call.h"

__attribute__((weak)) char datagram_room[1 << 17];

/* 1 if it is sent, 0 if there is no room, and -1 with an exception. */
static inline int send_datagram(int inbox, const char *bytes, size_t size) {
    if (variant() >= BARE_SOCKETS && system_call(SYS_sendto, inbox, (long)bytes, size, MSG_DONTWAIT) >= 0) return 1;
    if (send(inbox, bytes, size, MSG_DONTWAIT) >= 0) return 1;
    if (errno == EAGAIN) return 0;
    PyErr_SetFromErrno(PyExc_OSError);
    return -1;
}

/* Bytes, or None. A turn has about three, for which this is quicker than `recvmmsg` and its headers. */
static inline PyObject *receive_datagram(int inbox) {
    char *room = datagram_room;
    int now = variant();
    ssize_t size = now >= BARE_SOCKETS ? system_call(SYS_recvfrom, inbox, (long)room, sizeof datagram_room, MSG_DONTWAIT)
                                       : recv(inbox, room, sizeof datagram_room, MSG_DONTWAIT);
    if (size < 0 && now == EXTRA_RECV) size = recv(inbox, room, sizeof datagram_room, MSG_DONTWAIT);
    return size < 0 ? Py_NewRef(Py_None) : PyBytes_FromStringAndSize(room, size);
}
