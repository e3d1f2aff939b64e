/* Lets forked processes share pages again that they have written to. _snapshot.py documents it. */

#include <Python.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#define NAME "swapchain-snapshot"

enum { AT_ONCE = 512 /* pages */, MOST_RANGES = 256 };

typedef struct {
    char *start, *end;
    off_t offset;
} Range;

/* Each page is at the offset of its address, so a block that `realloc` extends never passes the file's end. */
static int snapshot = -1;

/* The private, writable mappings: those of the snapshot, or else the heaps and the interpreter's own variables. */
static int find_ranges(Range *ranges, int of_the_snapshot) {
    FILE *maps = fopen("/proc/self/maps", "re");
    char line[PATH_MAX + 128];
    int count = 0;
    while (maps && count < MOST_RANGES && fgets(line, sizeof line, maps)) {
        char *rest, *access = strchr(line, ' ');
        if (!access || strncmp(access, " rw-p ", 6)) continue;
        char *start = (char *)strtoul(line, &rest, 16), *end = (char *)strtoul(rest + 1, NULL, 16);
        char *name = strpbrk(access, "/[");
        int wanted = of_the_snapshot ? strstr(access, "/memfd:" NAME) != NULL
                     : name          ? !strcmp(name, "[heap]\n") || (start <= (char *)&PyLong_Type && (char *)&PyLong_Type < end)
                                     : !(start <= line && line < end); /* which would be this thread's stack */
        if (wanted) ranges[count++] = (Range){start, end, strtoul(access + 6, NULL, 16)};
    }
    if (maps) fclose(maps);
    return count;
}

/* Another thread could write to a page between the look at it and its exchange. */
static int has_one_thread(void) {
    struct stat tasks;
    return !stat("/proc/self/task", &tasks) && tasks.st_nlink == 3;
}

static PyObject *take(PyObject *self, PyObject *nothing) {
    Range ranges[MOST_RANGES];
    size_t page = sysconf(_SC_PAGESIZE);
    /* Other allocators take a page that they have given back for zeros. */
    if (dlsym(RTLD_DEFAULT, "malloc") != dlsym(RTLD_DEFAULT, "__libc_malloc")) Py_RETURN_FALSE;
    if (snapshot >= 0 || !has_one_thread() || (snapshot = memfd_create(NAME, MFD_CLOEXEC)) < 0) Py_RETURN_FALSE;
    if (ftruncate(snapshot, (off_t)1 << 57)) Py_RETURN_FALSE;
    int count = find_ranges(ranges, 0), file = snapshot;
    for (Range *range = ranges; range < ranges + count; range++) {
        for (char *at = range->start; at < range->end; at += page)
            if ((*at || memcmp(at, at + 1, page - 1)) && pwrite(file, at, page, (off_t)at) != (ssize_t)page) Py_RETURN_FALSE;
        if (mmap(range->start, range->end - range->start, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_FIXED, file,
                 (off_t)range->start) == MAP_FAILED)
            _exit(1); /* the range may be gone */
    }
    Py_RETURN_TRUE;
}

static int is_unchanged(char *address, off_t offset, size_t page) {
    char was[page];
    return pread(snapshot, was, page, offset) == (ssize_t)page && !memcmp(was, address, page);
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
    {"take", take, METH_NOARGS, NULL}, {"share_again", share_again, METH_NOARGS, NULL}, {NULL}};

static struct PyModuleDef module = {PyModuleDef_HEAD_INIT, "_snapshot", NULL, -1, functions};

PyMODINIT_FUNC PyInit__snapshot(void) { return PyModule_Create(&module); }
