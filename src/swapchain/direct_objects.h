/* Included before mypyc's C. With these, compiled code makes, reads and frees its usual objects without calling Python.

   Python's own way takes about ten calls for each object. It also writes to the object's class, and to its two
   neighbours in the garbage collector's list, all of which are cold in a node's turn. */

#include "runtime/_allocator.h"
#include "strings/librt_strings_api.h"
#include <structmember.h>

enum { GC_HEAD = 2 * sizeof(uintptr_t), DEEPEST_FREE = 40 /* beyond that, Python keeps the stack from overflowing */ };

typedef uint64_t __attribute__((may_alias)) SwapchainWord;

/* One copy for all modules. */
#define SHARED __attribute__((weak))

SHARED struct {
    Region *region; /* without one, all is left to Python */
    PyTypeObject *writer; /* librt's BytesWriter */
    int collected, depth;
} swapchain_objects;

static inline char swapchain_allocate_directly(char collected) {
    static Region **region;
    if (!region && !(region = PyCapsule_Import(REGION_CAPSULE, 0))) return CPY_NONE_ERROR;
    swapchain_objects.region = *region;
    swapchain_objects.writer = LibRTStrings_BytesWriter_type_internal();
    swapchain_objects.collected = collected;
    return CPY_NONE;
}

static inline void *swapchain_block(size_t size) {
    Region *region = swapchain_objects.region;
    return likely(region && region->on && size < FINE) ? take_free_block(region, block_size(size)) : NULL;
}

static inline int swapchain_may_free(PyObject *object) {
    Region *region = swapchain_objects.region;
    return likely(region && region_holds(region, object) && swapchain_objects.depth < DEEPEST_FREE);
}

static inline void swapchain_begin(PyObject *object, PyTypeObject *type) {
    memset(object, 0, sizeof *object); /* or newer Pythons could take it for immortal, and not count */
    Py_SET_REFCNT(object, 1);
    Py_SET_TYPE(object, type);
}

/* setup.py puts these two into our classes. `head` is GC_HEAD, or 0 for an `acyclic` class. */

static inline __attribute__((always_inline)) PyObject *swapchain_new(PyTypeObject *type, size_t size, size_t head) {
    char *block = swapchain_block(head + size);
    if (unlikely(!block)) return type->tp_alloc(type, 0);
    CPY_UNROLL_LOOP(64) /* for one `memset`, GCC would take an instruction that is slow to start */
    for (size_t at = 0; at < head + size; at += 8) *(volatile SwapchainWord *)(block + at) = 0;
    PyObject *object = (PyObject *)(block + head);
    Py_SET_REFCNT(object, 1);
    Py_SET_TYPE(object, type);
    if (head && swapchain_objects.collected) PyObject_GC_Track(object);
    return object;
}

/* False if it is left to Python. */
static inline int swapchain_free(PyObject *object, size_t head, int (*clear)(PyObject *)) {
    if (!swapchain_may_free(object)) return 0;
    swapchain_objects.depth++;
    clear(object);
    swapchain_objects.depth--;
    free_block(swapchain_objects.region, (char *)object - head);
    return 1;
}

/* The rest takes the place of Python's functions. */
#if !defined(Py_GIL_DISABLED) && !defined(Py_REF_DEBUG)

/* With few sizes, the block that it takes has more often been used lately. */
SHARED PyObject *swapchain_new_bytes(const char *text, Py_ssize_t size) {
    if (unlikely(!swapchain_objects.region || !text || size < 2 || size > FINE - 64))
        return PyBytes_FromStringAndSize(text, size);
    size_t last = sizeof(size_t) + offsetof(PyBytesObject, ob_sval) + size;
    size_t room = ((size_t)2 << (63 - __builtin_clzll(last))) - sizeof(size_t);
    PyBytesObject *bytes = swapchain_block(room);
    if (unlikely(!bytes) && !(bytes = PyObject_Malloc(room))) return PyErr_NoMemory();
    memset(bytes, -1, offsetof(PyBytesObject, ob_sval)); /* it has no hash yet */
    swapchain_begin((PyObject *)bytes, &PyBytes_Type);
    Py_SET_SIZE(bytes, size);
    memcpy(PyBytes_AS_STRING(bytes), text, size);
    PyBytes_AS_STRING(bytes)[size] = 0;
    return (PyObject *)bytes;
}

static inline int swapchain_is_short_writer(PyObject *object) {
    BytesWriterObject *writer = (BytesWriterObject *)object;
    return Py_IS_TYPE(object, swapchain_objects.writer) && writer->buf == writer->data;
}

SHARED void swapchain_dealloc(PyObject *object) {
    if (!swapchain_may_free(object)) return _Py_Dealloc(object);
    if (PyBytes_CheckExact(object) || swapchain_is_short_writer(object)) return free_block(swapchain_objects.region, object);
    swapchain_objects.depth++;
    Py_TYPE(object)->tp_dealloc(object);
    swapchain_objects.depth--;
}

static inline __attribute__((always_inline)) void swapchain_decref(PyObject *object) {
    Py_SET_REFCNT(object, Py_REFCNT(object) - 1);
    if (unlikely(!Py_REFCNT(object))) swapchain_dealloc(object);
}

/* Where a slot, such as a field of a msgspec `Struct`, lies in one version of a class. 0 for any other attribute. */
SHARED struct SwapchainSlot {
    PyObject *name;
    unsigned version, offset;
} swapchain_slots[128];

static inline unsigned swapchain_offset_of(PyTypeObject *type, PyObject *name) {
    if (type->tp_getattro != PyObject_GenericGetAttr) return 0;
    PyObject *found = _PyType_Lookup(type, name);
    if (!found || !Py_IS_TYPE(found, &PyMemberDescr_Type) || !PyType_IsSubtype(type, PyDescr_TYPE(found))) return 0;
    PyMemberDef *member = ((PyMemberDescrObject *)found)->d_member;
    return member->type == T_OBJECT_EX ? member->offset : 0;
}

SHARED PyObject *swapchain_get_attribute(PyObject *object, PyObject *name) {
    unsigned version = Py_TYPE(object)->tp_version_tag;
    struct SwapchainSlot *slot = &swapchain_slots[((uintptr_t)name + version) * 0x9E3779B97F4A7C15 >> 57];
    if (unlikely(slot->name != name || slot->version != version)) {
        if (!version || !PyUnicode_CheckExact(name)) return PyObject_GetAttr(object, name);
        Py_XSETREF(slot->name, Py_NewRef(name));
        slot->version = version;
        slot->offset = swapchain_offset_of(Py_TYPE(object), name);
    }
    PyObject *value = slot->offset ? *(PyObject **)((char *)object + slot->offset) : NULL;
    return value ? Py_NewRef(value) : PyObject_GetAttr(object, name);
}

#undef CPyObject_GetAttr
#undef Py_DECREF
#define CPyObject_GetAttr swapchain_get_attribute
#define Py_DECREF(object) swapchain_decref((PyObject *)(object))
#define PyBytes_FromStringAndSize swapchain_new_bytes
#define PyObject_GC_UnTrack(object) (*(uintptr_t *)((char *)(object) - GC_HEAD) ? PyObject_GC_UnTrack(object) : (void)0)

#endif
