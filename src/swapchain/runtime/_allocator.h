/* The region of _allocator.c, in which compiled code also makes and frees objects by itself. */

#include <Python.h>

#define REGION_CAPSULE "swapchain.runtime._allocator._region"

enum { STEP = 16, FINE = 1024, COARSE = 512, LARGEST = 16 << 10 };
enum { BINS = 11 /* the last starts at LARGEST */ };
static const size_t REGION = (size_t)4 << 30;

/* A block is one word that holds its size, then the object. A free block's object is a pointer to the next one. */
typedef struct {
    char *unused;
    char *limit; /* the rest is only reserved, so it does not count against the system's memory */
    int on;
    void *free[LARGEST / STEP + 1]; /* by size */
    void *gaps[BINS];               /* free blocks that a sweep has joined, by the power of two of their size */
    PyMemAllocatorEx usual;
} Region;

static inline int region_holds(Region *region, void *object) { return (uintptr_t)object - (uintptr_t)region < REGION; }
static inline size_t *size_of(void *object) { return (size_t *)object - 1; }

static inline size_t block_size(size_t wanted) {
    size_t step = wanted < FINE ? STEP : COARSE;
    return (wanted + sizeof(size_t) + step - 1) & -step;
}

static inline void push_block(void **list, void *object) {
    *(void **)object = *list;
    *list = object;
}

static inline void free_block(Region *region, void *object) { push_block(&region->free[*size_of(object) / STEP], object); }

/* NULL if none of this size is free. The next has usually left the cache since it was freed, so it is fetched now. */
static inline void *take_free_block(Region *region, size_t size) {
    char **object = region->free[size / STEP];
    if (object) {
        char *next = region->free[size / STEP] = *object;
        __builtin_prefetch(next ? next : (char *)object);
    }
    return object;
}
