/* An allocator for Python's objects that keeps them close together. _allocator.py documents it. */

#include <Python.h>
#include <sys/mman.h>

enum { STEP = 16, FINE = 1024, COARSE = 512, LARGEST = 16 << 10, HUGE_PAGE = 2 << 20, LINE = 64, OTHERS = 192 };
static const size_t REGION = (size_t)4 << 30;

/* A block is one word that holds its size, then the object. A free block's object is a pointer to the next one. */
typedef struct {
    char *unused;
    char *limit; /* the rest is only reserved, so it does not count against the system's memory */
    int on;
    PyMemAllocatorEx usual;
    unsigned turns, count;
    char *others[OTHERS];
    uint64_t used[HUGE_PAGE / LINE / 64][2];
    void *free[LARGEST / STEP + 1]; /* by size */
} Region;

static Region *the_region;

static int holds(Region *region, void *object) { return (uintptr_t)object - (uintptr_t)region < REGION; }
static size_t *size_of(void *object) { return (size_t *)object - 1; }

static void note(Region *region, void *object, size_t size) {
    size_t at = (char *)object - sizeof(size_t) - (char *)region;
    if (at < HUGE_PAGE && size <= FINE)
        region->used[at / LINE / 64][0] |= ((2ul << (at % LINE + size - 1) / LINE) - 1) << at / LINE % 64;
}

static int grow(Region *region) {
    if (!holds(region, region->limit) || mprotect(region->limit, HUGE_PAGE, PROT_READ | PROT_WRITE)) return 0;
    region->limit += HUGE_PAGE;
    return 1;
}

static void *allocate(void *context, size_t wanted) {
    Region *region = context;
    if (wanted <= LARGEST - sizeof(size_t) && region->on) {
        size_t step = wanted < FINE ? STEP : COARSE, size = (wanted + sizeof(size_t) + step - 1) & -step;
        void **object = region->free[size / STEP];
        if (object) {
            region->free[size / STEP] = *object;
            note(region, object, size);
            return object;
        }
        if (region->unused + size <= region->limit || grow(region)) {
            object = (void **)region->unused;
            region->unused += size;
            *size_of(object) = size;
            return object;
        }
    }
    return region->usual.malloc(region->usual.ctx, wanted);
}

static void release(void *context, void *object) {
    Region *region = context;
    if (!holds(region, object)) return region->usual.free(region->usual.ctx, object);
    void **list = &region->free[*size_of(object) / STEP];
    *(void **)object = *list;
    *list = object;
    note(region, object, *size_of(object));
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
    if (!holds(region, object)) return region->usual.realloc(region->usual.ctx, object, wanted);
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
    region->limit = start + HUGE_PAGE;
    region->unused = (char *)region + (sizeof *region / STEP + 2) * STEP;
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

#include <x86intrin.h>
static struct { unsigned long t0; long sum[16], cnt[16]; int mode, P, AB, shared; } x;
static PyObject *also_prefetch(PyObject *self, PyObject *addresses) {
    Region *region = the_region;
    x.P = atoi(getenv("P") ?: "0"); x.AB = getenv("AB") != 0;
    for (Py_ssize_t i = 0; region && i < PyList_GET_SIZE(addresses) && region->count < OTHERS; i++)
        region->others[region->count++] = PyLong_AsVoidPtr(PyList_GET_ITEM(addresses, i));
    if (region) x.shared = region->count;
    Py_RETURN_NONE;
}
static PyObject *mark(PyObject *self, PyObject *site) {
    if (!x.t0) Py_RETURN_NONE;
    long d = (__rdtsc() - x.t0) / 2.6, most = site == Py_True ? 400000 : 150000;
    if (the_region->turns > 130 && d < 3 * most) x.sum[x.mode] += d < most ? d : most, x.cnt[x.mode]++;
    if (the_region->turns % 100 == 99) { char b[99]; sprintf(b, "/tmp/turn-times/%d", getpid()); FILE *f = fopen(b, "w"); fprintf(f, "%d %d", site == Py_True, the_region->count); for (int i = 0; i < 8; i++) fprintf(f, " %ld %ld", x.sum[i], x.cnt[i]); fclose(f); }
    Py_RETURN_NONE;
}
#define FETCH(a) asm volatile("prefetcht1 (%0)" ::"r"(a))
static PyObject *prefetch(PyObject *self, PyObject *none) {
    Region *region = the_region;
    if (!region) Py_RETURN_NONE;
    int p = x.P;
    if (x.AB) { x.t0 = __rdtsc(); x.mode = x.t0 * 0x9E3779B97F4A7C15ul >> 61; p = (int[]){0, 1, 2, 4, 3, 7, 15, 31}[x.mode]; }
    char *first = (char *)(region + 1), *end = Py_MIN(first + (p & 16 ? 32 << 10 : 16 << 10), region->unused);
    size_t words = Py_MIN((size_t)(region->unused - (char *)region) / LINE / 64 + 1, Py_ARRAY_LENGTH(region->used));
    if (p & 4) for (unsigned i = 0; i < (p & 8 ? region->count : x.shared); i++) FETCH(region->others[i]);
    if (p & 1) { for (int i = 0; i < 4; i++) FETCH(&region->free[8 * i]); for (char *at = first; at < end; at += LINE) FETCH(at); }
    if (p & 2) for (size_t w = 0; w < words; w++)
        for (uint64_t bits = region->used[w][0] | region->used[w][1]; bits; bits &= bits - 1)
            FETCH((char *)region + (64 * w + __builtin_ctzl(bits)) * LINE);
    if (++region->turns % 4 == 0)
        for (size_t w = 0; w < words; w++) region->used[w][1] = region->used[w][0], region->used[w][0] = 0;
    if (region->turns == 50)
        for (char **word = (char **)first; word < (char **)Py_MIN(first + (16 << 10), region->unused); word++) {
            char *line = (char *)((uintptr_t)*word & -LINE); unsigned i = 0;
            if ((uintptr_t)line >> 44 == 0 || (uintptr_t)line >> 47 || holds(region, line)) continue;
            while (i < region->count && region->others[i] != line) i++;
            if (i == region->count && i < OTHERS) region->others[region->count++] = line;
        }
    Py_RETURN_NONE;
}

static PyMethodDef functions[] = {{"prefetch", prefetch, METH_NOARGS, NULL}, {"mark", mark, METH_O, NULL}, {"also_prefetch", also_prefetch, METH_O, NULL}, {"keep_together", keep_together, METH_O, NULL}, {NULL}};

static struct PyModuleDef module = {PyModuleDef_HEAD_INIT, "_allocator", NULL, -1, functions};

PyMODINIT_FUNC PyInit__allocator(void) { return PyModule_Create(&module); }
