/* Lets forked processes share pages again that they have written to. _snapshot.py documents it. */

#include <Python.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#define NAME "swapchain-snapshot"

enum { AT_ONCE = 512 /* pages */, MOST_RANGES = 512, LEAST_ROOM = 128 << 20 };

typedef struct {
    char *start, *end;
    off_t offset;
    int access, of_a_library;
} Range;

/* The ranges lie one after another. Room follows, since `realloc` may extend a mapping along the file. */
static int snapshot = -1;

static int holds(Range range, void *address) { return range.start <= (char *)address && (char *)address < range.end; }

/* The snapshot's mappings, or else those that have been written to: the heaps, and the libraries' variables. */
static int find_ranges(Range *ranges, int of_the_snapshot) {
    FILE *maps = fopen("/proc/self/maps", "re");
    char line[PATH_MAX + 128];
    int count = 0;
    Range constants = {0}; /* which the loader has relocated, if a library's variables follow */
    while (maps && count < MOST_RANGES - 1 && fgets(line, sizeof line, maps)) {
        char *rest, *start = (char *)strtoul(line, &rest, 16), *end = (char *)strtoul(rest + 1, &rest, 16);
        if (of_the_snapshot && !strstr(rest, "/memfd:" NAME)) continue;
        char *name = strpbrk(rest, "/[");
        Range range = {start, end, strtoul(rest + 6, NULL, 16), PROT_READ, name && strstr(name, ".so")};
        if (range.of_a_library && !strncmp(rest, " r--p ", 6)) constants = range;
        if (strncmp(rest, " rw-p ", 6) || holds(range, line)) continue; /* the second is this thread's stack */
        if (range.of_a_library && constants.end == start) ranges[count++] = constants;
        range.access |= PROT_WRITE;
        range.of_a_library &= !holds(range, &PyLong_Type);
        ranges[count++] = range;
    }
    if (maps) fclose(maps);
    return count;
}

static int map_from(int file, off_t offset, Range range) {
    ssize_t page = sysconf(_SC_PAGESIZE), size = range.end - range.start;
    for (char *at = range.start; at < range.end; at += page)
        if ((*at || memcmp(at, at + 1, page - 1)) && pwrite(file, at, page, offset + (at - range.start)) != page) return 0;
    if (mmap(range.start, size, range.access, MAP_PRIVATE | MAP_FIXED, file, offset) == MAP_FAILED)
        _exit(1); /* the range may be gone */
    return 1;
}

/* A fork costs less for a mapping that has no page of its own. Those of one file would share a lock. */
static void map_from_its_own_file(Range range) {
    int file = memfd_create("swapchain-library", MFD_CLOEXEC);
    if (!ftruncate(file, range.end - range.start)) map_from(file, 0, range);
    close(file);
}

/* Another thread could write to a page between the look at it and its exchange. */
static int has_one_thread(void) {
    struct stat tasks;
    return !stat("/proc/self/task", &tasks) && tasks.st_nlink == 3;
}

/* The count of references of a pinned object. Its upper half marks it as one, and no use changes that half. */
static const uint64_t PINNED = 0x002B5AC740000000;

static int is_pinned(uint64_t count) { return count >> 32 == PINNED >> 32; }

typedef struct {
    PyObject **objects;
    size_t count, room;
} Unvisited;

/* Where the memory runs out, some objects stay as they are, which is safe too. */
static int pin_one(PyObject *object, void *argument) {
    Unvisited *unvisited = argument;
    if (!object || is_pinned(Py_REFCNT(object))) return 0;
    if (unvisited->count == unvisited->room) {
        PyObject **more = realloc(unvisited->objects, (2 * unvisited->room + 1024) * sizeof *more);
        if (!more) return 0;
        unvisited->objects = more, unvisited->room = 2 * unvisited->room + 1024;
    }
    Py_SET_REFCNT(object, PINNED);
    if (is_pinned(Py_REFCNT(object))) unvisited->objects[unvisited->count++] = object; /* not if it is immortal */
    return 0;
}

static PyObject *pin(PyObject *self, PyObject *roots) {
    Unvisited unvisited = {0};
    pin_one(roots, &unvisited);
    while (unvisited.count) {
        PyObject *object = unvisited.objects[--unvisited.count], *key;
        pin_one((PyObject *)Py_TYPE(object), &unvisited);
        if (PyObject_IS_GC(object)) Py_TYPE(object)->tp_traverse(object, pin_one, &unvisited);
        /* The collector passes over these, since they can be in no cycle. */
        for (Py_ssize_t at = 0; PyDict_Check(object) && PyDict_Next(object, &at, &key, NULL);) pin_one(key, &unvisited);
        if (PyCode_Check(object)) {
            pin_one(((PyCodeObject *)object)->co_consts, &unvisited);
            pin_one(((PyCodeObject *)object)->co_names, &unvisited);
        }
    }
    free(unvisited.objects);
    Py_RETURN_NONE;
}

static PyObject *take(PyObject *self, PyObject *nothing) {
    Range ranges[MOST_RANGES];
    /* Other allocators take a page that they have given back for zeros. */
    if (dlsym(RTLD_DEFAULT, "malloc") != dlsym(RTLD_DEFAULT, "__libc_malloc")) Py_RETURN_FALSE;
    if (snapshot >= 0 || !has_one_thread() || (snapshot = memfd_create(NAME, MFD_CLOEXEC)) < 0) Py_RETURN_FALSE;
    struct rlimit size;
    if (getrlimit(RLIMIT_FSIZE, &size)) Py_RETURN_FALSE;
    off_t used = 0, needed = 0, room = Py_MIN(size.rlim_cur, (rlim_t)1 << 48);
    int count = find_ranges(ranges, 0);
    for (Range *range = ranges; range < ranges + count; range++) needed += range->end - range->start;
    if (room < needed + LEAST_ROOM || ftruncate(snapshot, room)) Py_RETURN_FALSE;
    for (Range *range = ranges; range < ranges + count; range++)
        if (range->of_a_library) map_from_its_own_file(*range);
        else if (map_from(snapshot, used, *range)) used += range->end - range->start;
        else Py_RETURN_FALSE;
    Py_RETURN_TRUE;
}

static int is_unchanged(char *address, off_t offset, size_t page) {
    uint64_t was[page / 8], is;
    if (pread(snapshot, was, page, offset) != (ssize_t)page) return 0;
    for (size_t at = 0; at < page / 8; at++) {
        memcpy(&is, address + 8 * at, 8);
        if (is != was[at] && !(is_pinned(is) && is_pinned(was[at]))) return 0;
    }
    return 1;
}

static PyObject *share_again(PyObject *self, PyObject *nothing) {
    Range ranges[MOST_RANGES];
    uint64_t entries[AT_ONCE];
    size_t page = sysconf(_SC_PAGESIZE), shared = 0;
    int pages = snapshot >= 0 && has_one_thread() ? open("/proc/self/pagemap", O_RDONLY | O_CLOEXEC) : -1;
    if (pages < 0) return PyLong_FromLong(0);
    int count = find_ranges(ranges, 1);
    for (Range *range = ranges; range < ranges + count; range++)
        for (char *first = range->start; first < range->end; first += AT_ONCE * page) {
            ssize_t size = pread(pages, entries, sizeof entries, (uintptr_t)first / page * sizeof *entries);
            char *at = first;
            for (int entry = 0; entry < size / 8 && at < range->end; entry++, at += page)
                if (entries[entry] >> 61 == 4 /* present, and no page of the file */ &&
                    is_unchanged(at, range->offset + (at - range->start), page))
                    shared += !madvise(at, page, MADV_DONTNEED);
        }
    close(pages);
    return PyLong_FromSize_t(shared);
}

static PyMethodDef functions[] = {
    {"pin", pin, METH_O, NULL},
    {"take", take, METH_NOARGS, NULL},
    {"share_again", share_again, METH_NOARGS, NULL},
    {NULL}};

static struct PyModuleDef module = {PyModuleDef_HEAD_INIT, "_snapshot", NULL, -1, functions};

PyMODINIT_FUNC PyInit__snapshot(void) { return PyModule_Create(&module); }
