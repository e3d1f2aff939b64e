/* An allocator for Python's objects that keeps them close together. _allocator.py documents it. */

#include <Python.h>
#include <sys/mman.h>
#include <unistd.h>
#ifdef __GLIBC__
#include <malloc.h>
#endif

#include "_allocator.h"

enum { HUGE_PAGE = 2 << 20, FREE = 1 /* marks a size during a sweep */ };
enum { COLLAPSE = 25 /* Linux's MADV_COLLAPSE, which older headers lack */ };

static Region *the_region;

static char *first_object(Region *region) { return (char *)region + (sizeof *region / STEP + 2) * STEP; }

static int bin_of(size_t size) { return size >= LARGEST ? BINS - 1 : 63 - __builtin_clzll(size / STEP); }

/* Cuts a block from the start of one of the smallest gaps that have room. */
static void *from_a_gap(Region *region, size_t size) {
    for (int bin = bin_of(size); bin < BINS; bin++) {
        char *object = region->gaps[bin];
        if (!object || *size_of(object) < size) continue;
        size_t rest = *size_of(object) - size;
        region->gaps[bin] = *(void **)object;
        *size_of(object) = size;
        if (rest) {
            *size_of(object + size) = rest;
            push_block(&region->gaps[bin_of(rest)], object + size);
        }
        return object;
    }
    return NULL;
}

/* A region that has filled half of its first 2 MB makes a huge page of them too, if the system has one. */
static int grow(Region *region) {
    if (region->limit < (char *)region + HUGE_PAGE) {
        madvise(region, HUGE_PAGE, COLLAPSE);
        region->limit = (char *)region + HUGE_PAGE;
        return 1;
    }
    if (!region_holds(region, region->limit) || mprotect(region->limit, HUGE_PAGE, PROT_READ | PROT_WRITE)) return 0;
    region->limit += HUGE_PAGE;
    return 1;
}

static void *allocate(void *context, size_t wanted) {
    Region *region = context;
    if (wanted <= LARGEST - sizeof(size_t) && region->on) {
        size_t size = block_size(wanted);
        void *object = take_free_block(region, size);
        if (object || (object = from_a_gap(region, size))) return object;
        if (region->unused + size <= region->limit || grow(region)) {
            object = region->unused;
            region->unused += size;
            *size_of(object) = size;
            return object;
        }
    }
    return region->usual.malloc(region->usual.ctx, wanted);
}

static void release(void *context, void *object) {
    Region *region = context;
    if (!region_holds(region, object)) return region->usual.free(region->usual.ctx, object);
    free_block(region, object);
}

static void *allocate_zeroed(void *context, size_t count, size_t each) {
    Region *region = context;
    if (count * each > LARGEST) return region->usual.calloc(region->usual.ctx, count, each);
    void *object = allocate(context, count * each); /* Python has checked that the product fits */
    return object ? memset(object, 0, count * each) : NULL;
}

static void *resize(void *context, void *object, size_t wanted) {
    Region *region = context;
    if (!object) return allocate(context, wanted);
    if (!region_holds(region, object)) return region->usual.realloc(region->usual.ctx, object, wanted);
    size_t room = *size_of(object) - sizeof(size_t);
    if (wanted <= room && 2 * wanted + STEP >= room) return object;
    void *moved = allocate(context, wanted);
    if (moved) {
        memcpy(moved, object, wanted < room ? wanted : room);
        release(context, object);
    }
    return moved;
}

/* Debugging hooks, and the builds of Python without its lock, give the two domains different allocators. */
static Region *install(void) {
    PyMemAllocatorEx objects, buffers;
    PyMem_GetAllocator(PYMEM_DOMAIN_OBJ, &objects);
    PyMem_GetAllocator(PYMEM_DOMAIN_MEM, &buffers);
    if (memcmp(&objects, &buffers, sizeof objects)) return NULL;
    char *mapping = mmap(NULL, REGION + HUGE_PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (mapping == MAP_FAILED) return NULL;
    char *start = mapping + -(uintptr_t)mapping % HUGE_PAGE;
    if (mprotect(start, HUGE_PAGE, PROT_READ | PROT_WRITE)) return NULL;
    madvise(start + HUGE_PAGE, REGION - HUGE_PAGE, MADV_HUGEPAGE); /* a relay would leave most of one unused */
    Region *region = (Region *)start;
    region->usual = objects;
    region->limit = start + HUGE_PAGE / 2;
    region->unused = first_object(region);
    PyMemAllocatorEx ours = {region, allocate, allocate_zeroed, resize, release};
    PyMem_SetAllocator(PYMEM_DOMAIN_OBJ, &ours);
    PyMem_SetAllocator(PYMEM_DOMAIN_MEM, &ours);
    return region;
}

static PyObject *keep_together(PyObject *self, PyObject *on) {
    if (on == Py_True && !the_region) the_region = install();
    if (the_region) the_region->on = on == Py_True;
    return PyBool_FromLong(the_region && the_region->on);
}

/* Returns their size in all. */
static size_t mark_and_empty(void **lists, size_t count) {
    size_t total = 0;
    for (void **list = lists; list < lists + count; list++)
        for (; *list; *list = *(void **)*list) total += *size_of(*list), *size_of(*list) |= FREE;
    return total;
}

static void drop_pages(char *start, char *end, uintptr_t page) {
    start += -(uintptr_t)start % page, end -= (uintptr_t)end % page;
    if (start < end) madvise(start, end - start, MADV_DONTNEED);
}

/* Joins free neighbours into gaps. Each bin has its lowest first, so that the region's far end drains. */
static void sweep(Region *region) {
    void **ends[BINS];
    uintptr_t page = sysconf(_SC_PAGESIZE);
    size_t in_use = region->unused - (char *)region;
    in_use -= mark_and_empty(region->free, LARGEST / STEP + 1) + mark_and_empty(region->gaps, BINS);
    int keeps_the_first = region->limit >= (char *)region + HUGE_PAGE && in_use > HUGE_PAGE / 3;
    char *huge = (char *)region + (keeps_the_first ? 0 : HUGE_PAGE);
    for (int bin = 0; bin < BINS; bin++) ends[bin] = &region->gaps[bin];
    for (char *gap = first_object(region); gap < region->unused; gap += *size_of(gap)) {
        char *next = gap;
        while (next < region->unused && *size_of(next) & FREE) next += *size_of(next) - FREE;
        if (next == gap) continue;
        int bin = bin_of(*size_of(gap) = next - gap);
        *ends[bin] = gap;
        ends[bin] = (void **)gap;
        *ends[bin] = NULL;
        char *start = gap + sizeof(void *), *end = (char *)size_of(next);
        drop_pages(start, end < huge ? end : huge, page);
        drop_pages(start > huge ? start : huge, end, HUGE_PAGE); /* a part of one would not be freed */
    }
}

static PyObject *give_back(PyObject *self, PyObject *nothing) {
    if (the_region) sweep(the_region);
#ifdef __GLIBC__
    malloc_trim(0);
#endif
    Py_RETURN_NONE;
}

static PyObject *use_huge_pages_again(PyObject *self, PyObject *nothing) {
    Region *region = the_region;
    for (char *at = (char *)region; region && at + HUGE_PAGE <= region->limit; at += HUGE_PAGE)
        madvise(at, HUGE_PAGE, COLLAPSE); /* one at a time, since it stops at a page that was given back */
    Py_RETURN_NONE;
}

static PyObject *allocate_directly(PyObject *self, PyObject *collected) { Py_RETURN_NONE; }

static PyMethodDef functions[] = {
    {"keep_together", keep_together, METH_O, NULL},
    {"allocate_directly", allocate_directly, METH_O, NULL},
    {"give_back", give_back, METH_NOARGS, NULL},
    {"use_huge_pages_again", use_huge_pages_again, METH_NOARGS, NULL},
    {NULL},
};

static struct PyModuleDef module = {PyModuleDef_HEAD_INIT, "_allocator", NULL, -1, functions};

PyMODINIT_FUNC PyInit__allocator(void) {
    PyObject *self = PyModule_Create(&module), *capsule = PyCapsule_New(&the_region, REGION_CAPSULE, NULL);
    if (self && PyModule_AddObjectRef(self, "_region", capsule)) Py_CLEAR(self);
    Py_XDECREF(capsule);
    return self;
}
