/* Included before mypyc's C, after direct_objects.h. setup.py puts these in place of the functions that it lists in INLINED.
   Each does the usual case for a BytesWriter or a vec, and leaves the rest to librt. */

#include "vecs/librt_vecs_api.h"

static inline PyObject *swapchain_new_writer(void) {
    BytesWriterObject *writer = swapchain_block(sizeof *writer);
    if (unlikely(!writer)) return LibRTStrings_BytesWriter_internal();
    swapchain_begin((PyObject *)writer, swapchain_objects.writer);
    writer->buf = writer->data;
    writer->len = 0;
    writer->capacity = sizeof writer->data;
    return (PyObject *)writer;
}

static inline PyObject *swapchain_written(PyObject *writer) {
    return PyBytes_FromStringAndSize(((BytesWriterObject *)writer)->buf, ((BytesWriterObject *)writer)->len);
}

static inline char swapchain_truncate(PyObject *writer, int64_t size) {
    if (unlikely(size < 0 || size > ((BytesWriterObject *)writer)->len))
        return LibRTStrings_BytesWriter_truncate_internal(writer, size);
    ((BytesWriterObject *)writer)->len = size;
    return CPY_NONE;
}

static inline VecI64 swapchain_append_number(VecI64 numbers, int64_t number) {
    if (unlikely(!numbers.items || numbers.len == VEC_BUF_SIZE(VEC_I64_BUF(numbers)))) return VecI64Api.append(numbers, number);
    numbers.items[numbers.len++] = number;
    return numbers;
}

/* The place beyond a vec's end may still refer to what was popped from it, since a longer vec may share the items. */
static inline VecT swapchain_append_object(VecT objects, PyObject *object, size_t kind) {
    if (unlikely(!objects.items || objects.len == VEC_BUF_SIZE(VEC_T_BUF(objects)))) return VecTApi.append(objects, object, kind);
    PyObject *popped = objects.items[objects.len];
    objects.items[objects.len++] = Py_NewRef(object);
    if (popped) Py_DECREF(popped);
    return objects;
}

static inline VecTPopResult swapchain_pop_object(VecT objects, Py_ssize_t index) {
    if (index != -1 || unlikely(!objects.len)) return VecTApi.pop(objects, index);
    objects.len--;
    return (VecTPopResult){objects, Py_NewRef(objects.items[objects.len])};
}
