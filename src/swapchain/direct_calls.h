/* Included before mypyc's C. Compiled code calls these in place of the functions that setup.py lists in DIRECT_CALLS.
   A call through Python makes an object of each number, and reads several more that are cold at every turn. */

#include <Python.h>
#include <semaphore.h>

#include "cluster/_native.h"
#include "cluster/clock/_dispatch.h"

/* mypyc's None is 1, and its errors are 2 for that and for a bool. */
enum { SWAPCHAIN_NONE = 1, SWAPCHAIN_FAILED = 2 };

static inline char swapchain_fence(void) {
    __atomic_thread_fence(__ATOMIC_SEQ_CST);
    return SWAPCHAIN_NONE;
}

static inline char swapchain_post(int64_t semaphore) {
    sem_post((sem_t *)semaphore);
    return SWAPCHAIN_NONE;
}

static inline char swapchain_copy_to(int64_t address, PyObject *data) {
    memcpy((void *)address, PyBytes_AS_STRING(data), PyBytes_GET_SIZE(data));
    return SWAPCHAIN_NONE;
}

#define swapchain_inode_at(folder, name, least_size) find_inode(folder, PyBytes_AS_STRING(name), least_size)

static inline char swapchain_send_bytes(int inbox, const char *bytes, size_t size) {
    int sent = send_datagram(inbox, bytes, size);
    return sent < 0 ? SWAPCHAIN_FAILED : sent;
}

#define swapchain_send_written(inbox, writer) \
    swapchain_send_bytes(inbox, ((BytesWriterObject *)writer)->buf, ((BytesWriterObject *)writer)->len)

#define swapchain_receive_joined receive_datagrams

static inline const Dispatch *swapchain_dispatch(void) {
    static const Dispatch *dispatch;
    return dispatch ? dispatch : (dispatch = PyCapsule_Import(DISPATCH_CAPSULE, 0));
}

static inline char swapchain_queue(int64_t place, int64_t time) {
    const Dispatch *dispatch = swapchain_dispatch();
    if (dispatch) dispatch->queue(place, time);
    return dispatch ? SWAPCHAIN_NONE : SWAPCHAIN_FAILED;
}

static inline char swapchain_sleep(int64_t place) {
    const Dispatch *dispatch = swapchain_dispatch();
    if (dispatch) dispatch->sleep(place);
    return dispatch ? SWAPCHAIN_NONE : SWAPCHAIN_FAILED;
}
