/* Included before mypyc's C. setup.py makes our classes allocate and free their objects with these.

   Python's own way takes about ten calls for each object. It also writes to the object's class, and to its two
   neighbours in the garbage collector's list, all of which are cold in a node's turn. */

#include "runtime/_allocator.h"

enum { GC_HEAD = 2 * sizeof(uintptr_t), DEEPEST_FREE = 40 /* beyond that, Python keeps the stack from overflowing */ };

__attribute__((weak)) struct {
    Region *region;
    int depth, x;
} swapchain_objects;

__attribute__((constructor)) static void knob(void) { swapchain_objects.x = getenv("X") ? atoi(getenv("X")) : 0; }

static inline char swapchain_allocate_directly(void) {
    Region **region = PyCapsule_Import(REGION_CAPSULE, 0);
    if (region) swapchain_objects.region = *region;
    return region ? SWAPCHAIN_NONE : SWAPCHAIN_FAILED;
}

/* `head` is GC_HEAD, or 0 for an `acyclic` class. */
static inline PyObject *swapchain_new(PyTypeObject *type, size_t size, size_t head) {
    Region *region = swapchain_objects.region;
    char *block = likely(region && region->on && swapchain_objects.x & 2) ? take_free_block(region, block_size(head + size)) : NULL;
    if (unlikely(!block)) return type->tp_alloc(type, 0);
    CPY_UNROLL_LOOP(64) /* for `memset`, GCC would take an instruction that is slow to start */
    for (size_t at = 0; at < head + size; at += 8) memset(block + at, 0, 8);
    PyObject *object = (PyObject *)(block + head);
    Py_SET_REFCNT(object, 1);
    Py_SET_TYPE(object, type);
    if (head && region->collected) PyObject_GC_Track(object);
    return object;
}

/* False if it is left to Python. */
static inline int swapchain_free(PyObject *object, size_t size, size_t head, int (*clear)(PyObject *)) {
    Region *region = swapchain_objects.region;
    if (unlikely(!region || !region_holds(region, object) || swapchain_objects.depth > DEEPEST_FREE || !(swapchain_objects.x & 2))) return 0;
    swapchain_objects.depth++;
    clear(object);
    swapchain_objects.depth--;
    push_block(&region->free[block_size(head + size) / STEP], (char *)object - head);
    return 1;
}

#define PyObject_GC_UnTrack(object) (*(uintptr_t *)((char *)(object) - GC_HEAD) ? PyObject_GC_UnTrack(object) : (void)0)

static inline void swapchain_dealloc(PyObject *object) {
    Region *region = swapchain_objects.region;
    if (PyBytes_CheckExact(object) && region && region_holds(region, object))
        push_block(&region->free[*size_of(object) / STEP], object);
    else Py_TYPE(object)->tp_dealloc(object);
}

static inline void swapchain_decref(PyObject *object) {
    if (Py_REFCNT(object) != 1) Py_SET_REFCNT(object, Py_REFCNT(object) - 1);
    else Py_SET_REFCNT(object, 0), swapchain_dealloc(object);
}

#if !defined(Py_GIL_DISABLED) && !defined(Py_REF_DEBUG)
#undef CPy_DECREF
#define CPy_DECREF(object) swapchain_decref((PyObject *)(object))
#endif

/* protocol/prefetch.py documents these. */

static inline char swapchain_fetch(void *item, int64_t depth, int bit) {
    if (!(swapchain_objects.x & bit)) return SWAPCHAIN_NONE;
    if (!depth) return __builtin_prefetch(item), SWAPCHAIN_NONE;
    char **object = *(char ***)item;
    __builtin_prefetch(object);
    __builtin_prefetch(object + 8);
    __builtin_prefetch(object + 16);
    if (depth < 2) return SWAPCHAIN_NONE;
    Region *region = swapchain_objects.region;
    if (!region || !region_holds(region, object)) return SWAPCHAIN_NONE;
    CPY_UNROLL_LOOP(16)
    for (int at = 3; at < 17; at++) {
        char *field = region_holds(region, object[at]) ? object[at] : (char *)object;
        __builtin_prefetch(field);
        __builtin_prefetch(field + 64);
    }
    return SWAPCHAIN_NONE;
}

#define swapchain_prefetch(cells, index, depth, bit) swapchain_fetch((cells).items + (index), depth, bit)
