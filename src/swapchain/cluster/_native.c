/* The few things that Python cannot do quickly. _native.py documents them, and stands in where this is not built. */

#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <poll.h>
#include <semaphore.h>

#include "_native.h"

static PyObject *fence(PyObject *self, PyObject *none) {
    __atomic_thread_fence(__ATOMIC_SEQ_CST);
    Py_RETURN_NONE;
}

static PyObject *post(PyObject *self, PyObject *address) {
    sem_t *semaphore = PyLong_AsVoidPtr(address);
    if (!semaphore) return NULL;
    sem_post(semaphore);
    Py_RETURN_NONE;
}

static PyObject *await_post(PyObject *self, PyObject *address) {
    sem_t *semaphore = PyLong_AsVoidPtr(address);
    if (!semaphore) return NULL;
    Py_BEGIN_ALLOW_THREADS
    while (sem_wait(semaphore)) {}
    while (!sem_trywait(semaphore)) {}
    Py_END_ALLOW_THREADS
    Py_RETURN_NONE;
}

static PyObject *copy_to(PyObject *self, PyObject *const *args, Py_ssize_t count) {
    if (count != 2 || !PyBytes_Check(args[1])) return PyErr_Format(PyExc_TypeError, "takes an address and bytes");
    void *address = PyLong_AsVoidPtr(args[0]);
    if (!address) return NULL;
    memcpy(address, PyBytes_AS_STRING(args[1]), PyBytes_GET_SIZE(args[1]));
    Py_RETURN_NONE;
}

static PyObject *inode_at(PyObject *self, PyObject *args) {
    const char *name;
    int folder, least_size;
    if (!PyArg_ParseTuple(args, "iyi", &folder, &name, &least_size)) return NULL;
    return PyLong_FromLongLong(find_inode(folder, name, least_size));
}

static PyObject *await_readable(PyObject *self, PyObject *args) {
    struct pollfd wanted = {.events = POLLIN};
    double seconds;
    int ready;
    if (!PyArg_ParseTuple(args, "id", &wanted.fd, &seconds)) return NULL;
    struct timespec timeout = {(time_t)seconds, (long)(1e9 * (seconds - (time_t)seconds))};
    Py_BEGIN_ALLOW_THREADS
    ready = ppoll(&wanted, 1, &timeout, NULL);
    Py_END_ALLOW_THREADS
    return PyBool_FromLong(ready > 0);
}

static PyObject *receive_joined(PyObject *self, PyObject *file) {
    int inbox = (int)PyLong_AsLong(file);
    return inbox == -1 && PyErr_Occurred() ? NULL : receive_datagrams(inbox);
}

static PyObject *receive(PyObject *self, PyObject *file) {
    static char room[LONGEST_DATAGRAM];
    int inbox = (int)PyLong_AsLong(file);
    PyObject *datagrams = inbox == -1 && PyErr_Occurred() ? NULL : PyList_New(0);
    for (ssize_t size; datagrams && (size = receive_datagram(inbox, room)) >= 0;) {
        PyObject *datagram = PyBytes_FromStringAndSize(room, size);
        if (!datagram || PyList_Append(datagrams, datagram)) Py_CLEAR(datagrams);
        Py_XDECREF(datagram);
    }
    return datagrams;
}

static PyObject *send_one(PyObject *self, PyObject *const *args, Py_ssize_t count) {
    if (count != 2 || !PyBytes_Check(args[1])) return PyErr_Format(PyExc_TypeError, "takes a file and bytes");
    int inbox = (int)PyLong_AsLong(args[0]);
    if (inbox == -1 && PyErr_Occurred()) return NULL;
    int sent = send_datagram(inbox, PyBytes_AS_STRING(args[1]), PyBytes_GET_SIZE(args[1]));
    return sent < 0 ? NULL : PyBool_FromLong(sent);
}

static PyObject *send_written(PyObject *self, PyObject *args) {
    PyObject *file, *writer;
    if (!PyArg_ParseTuple(args, "OO", &file, &writer)) return NULL;
    PyObject *datagram = PyObject_CallMethod(writer, "getvalue", NULL);
    PyObject *sent = datagram ? send_one(self, (PyObject *[]){file, datagram}, 2) : NULL;
    Py_XDECREF(datagram);
    return sent;
}

static PyMethodDef functions[] = {
    {"fence", fence, METH_NOARGS, NULL},
    {"post", post, METH_O, NULL},
    {"await_post", await_post, METH_O, NULL},
    {"copy_to", (PyCFunction)(void (*)(void))copy_to, METH_FASTCALL, NULL},
    {"inode_at", inode_at, METH_VARARGS, NULL},
    {"await_readable", await_readable, METH_VARARGS, NULL},
    {"receive", receive, METH_O, NULL},
    {"receive_joined", receive_joined, METH_O, NULL},
    {"send_written", send_written, METH_VARARGS, NULL},
    {"send", (PyCFunction)(void (*)(void))send_one, METH_FASTCALL, NULL},
    {NULL},
};

static struct PyModuleDef module = {PyModuleDef_HEAD_INIT, "_native", NULL, -1, functions};

PyMODINIT_FUNC PyInit__native(void) { return PyModule_Create(&module); }
