/* The datagrams of _native.c, which other compiled code sends and receives too. */

#include <Python.h>
#include <sys/socket.h>

/* 1 if it is sent, 0 if there is no room, and -1 with an exception. */
static inline int send_datagram(int inbox, const char *bytes, size_t size) {
    if (send(inbox, bytes, size, MSG_DONTWAIT) >= 0) return 1;
    if (errno == EAGAIN) return 0;
    PyErr_SetFromErrno(PyExc_OSError);
    return -1;
}

/* Bytes, or None. A turn has about three, for which this is quicker than `recvmmsg` and its headers. */
static inline PyObject *receive_datagram(int inbox) {
    static char room[1 << 17];
    ssize_t size = recv(inbox, room, sizeof room, MSG_DONTWAIT);
    return size < 0 ? Py_NewRef(Py_None) : PyBytes_FromStringAndSize(room, size);
}
