/* Hands cores from node to node. _dispatch.py documents it, and stands in where this is not built.

Waking an idle core costs more than a node's whole turn. So a node that has a core keeps it busy: at the end of its turn
it takes the ready node with the earliest work from the core's queue, or else from another's, ties that node to the
core, and wakes it as it falls asleep itself. A core with nothing to do waits a little, and is then given back.
Each core has a district of the map, and takes other cores' nodes from its border if it can.

There is no lock, and nothing here decides what a node may do. If a node dies or blocks while it has a core, `rescue`
takes the core away. If it was about to wake another, `rescue` does that.
A node that is woken without a core simply runs wherever the kernel puts it. */

#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <linux/futex.h>
#include <sched.h>
#include <stdatomic.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include "_dispatch.h"

enum { SHORTEST_QUEUE = 16, PLACE_BITS = 17, NOBODY = -1, LONGEST_WAIT_NS = 2000000, MOST_PREFETCHED = 64 };
#define LINE __attribute__((aligned(64)))

typedef struct {
    _Atomic int posted, asleep;
    _Atomic int queued, core, pid; /* `core` is the one that it is tied to, or NOBODY */
} LINE Node;

typedef struct {
    _Atomic int holder;
    _Atomic unsigned turns;
    unsigned turns_seen;     /* by `rescue` */
    int64_t credit, resumed; /* nanoseconds: it may wait for as long as it has worked */
} LINE Core;

static struct {
    /* A killed node can leave these three wrong, until the next `rescue`. */
    _Atomic int held;          /* cores */
    _Atomic int waiting LINE;  /* some core is looking for work */
    _Atomic int starting LINE; /* some node is being woken without one: 1, then its place plus 2 */
    Core cores[];
} *shared;
static Node *nodes;
static _Atomic uint64_t *queues; /* each core's in turn. An entry is a time above a place, or 0 */
static _Atomic short *homes;     /* by place: the core that it last ran on */
static int *links;               /* by place, where its neighbours' places start in this same array */
static PyThreadState *thread;    /* the node's own */
static int place_count, queue_size, core_count, most_held, me = NOBODY;
static int *cpu_of, *core_of; /* apart, so that all the rest fits in one page */
static cpu_set_t all_cpus;
static const void *prefetched[MOST_PREFETCHED];
static int prefetched_count;

static int64_t now_ns(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000000 + time.tv_nsec;
}

/* A poster that is killed half way leaves nothing that would stop the next. */
static void post(Node *node) {
    node->posted = 1;
    if (node->asleep) syscall(SYS_futex, &node->posted, FUTEX_WAKE, 1, NULL, NULL, 0);
}

static int take_post(Node *node) { return node->posted && atomic_exchange(&node->posted, 0); }

static void await_post(Node *node) {
    node->asleep = 1;
    while (!take_post(node)) syscall(SYS_futex, &node->posted, FUTEX_WAIT, 0, NULL, NULL, 0);
    for (int i = 0; i < prefetched_count; i++) __builtin_prefetch(prefetched[i]);
    node->asleep = 0;
}

/* How many more of a node's links would stay within one core. A move to a core with none of them comes last. */
static int gain_of_move(int place, int from, int to) {
    int won = 0, lost = 0;
    if (links)
        for (int at = links[place]; at < links[place + 1]; at++)
            won += homes[links[at]] == to, lost += homes[links[at]] == from;
    return won ? won - lost : INT_MIN + 1;
}

static int place_in(uint64_t entry) { return (entry & ((1 << PLACE_BITS) - 1)) - 1; }

/* In so many queues, the entry with most to gain by a move to the taker's core, and of those the earliest.
   A node that has a core is left to that core. */
static _Atomic uint64_t *find(int first, int count, int taker, uint64_t *earliest) {
    _Atomic uint64_t *best = NULL;
    int most = INT_MIN;
    *earliest = UINT64_MAX;
    for (int c = first; c < first + count; c++)
        for (_Atomic uint64_t *cell = queues + c * queue_size, *end = cell + queue_size; cell < end; cell++) {
            uint64_t entry = *cell;
            if (!entry || (c != taker && shared->cores[c].holder == place_in(entry))) continue;
            int gain = c == taker || taker == NOBODY ? INT_MAX : gain_of_move(place_in(entry), c, taker);
            if (gain > most || (gain == most && entry < *earliest)) best = cell, *earliest = entry, most = gain;
        }
    return best;
}

static int take(int first, int count, int taker) {
    uint64_t entry;
    for (_Atomic uint64_t *cell; (cell = find(first, count, taker, &entry));)
        if (atomic_compare_exchange_strong(cell, &entry, 0)) return place_in(entry);
    return NOBODY;
}

static void tie(int place, int core) {
    Node *node = &nodes[place];
    if (node->core == core || !node->pid) return;
    cpu_set_t cpus = all_cpus;
    if (core != NOBODY) {
        CPU_ZERO(&cpus);
        CPU_SET(cpu_of[core], &cpus);
        homes[place] = core;
    }
    node->core = core;
    sched_setaffinity(node->pid, sizeof cpus, &cpus);
}

/* If nodes are ready and no core is looking for one, wake one wherever the kernel finds room. One at a time. */
static void start_core(void) {
    int nobody = 0;
    if (shared->held >= most_held || shared->waiting || shared->starting) return;
    while (atomic_compare_exchange_strong(&shared->starting, &nobody, 1)) {
        int place = take(0, core_count, NOBODY);
        if (place != NOBODY) {
            shared->starting = place + 2;
            tie(place, NOBODY);
            post(&nodes[place]);
            return;
        }
        shared->starting = 0;
        uint64_t entry; /* whoever has queued a node meanwhile has left it to us */
        if (!find(0, core_count, NOBODY, &entry)) return;
    }
}

static int my_core(void) {
    int core = me == NOBODY ? NOBODY : homes[me];
    return core != NOBODY && shared->cores[core].holder == me ? core : NOBODY;
}

static void give_back(int core, int holder) {
    if (atomic_compare_exchange_strong(&shared->cores[core].holder, &holder, NOBODY)) shared->held--;
}

static int wait_for_work(int c) {
    Core *core = &shared->cores[c];
    int64_t start = now_ns(), now = start;
    core->credit = Py_MIN(core->credit + start - core->resumed, LONGEST_WAIT_NS);
    int next = take(0, core_count, c);
    if (next == NOBODY) {
        while (next == NOBODY && now - start < core->credit && core->holder == me) {
            if (!shared->waiting) shared->waiting = 1;
            sched_yield();
            core->turns++;
            next = take(0, core_count, c);
            now = now_ns();
        }
        shared->waiting = 0;
    }
    core->credit -= now - start;
    core->resumed = now;
    return next;
}

/* Returns 1 if this node is itself the next to run. */
static int hand_over(int may_wait) {
    int c = my_core(), next = NOBODY, holder = me;
    if (c != NOBODY) {
        next = take(c, 1, c);
        if (next == NOBODY) next = may_wait ? wait_for_work(c) : take(0, core_count, c);
        shared->cores[c].turns++;
        if (next == NOBODY) give_back(c, me);
        else atomic_compare_exchange_strong(&shared->cores[c].holder, &holder, next);
        if (next != NOBODY && next != me) tie(next, c);
    }
    start_core();
    if (next != NOBODY && next != me) post(&nodes[next]);
    return next != NOBODY && next == me;
}

/* A node that was woken without a core takes the one that it is on, if that is free. */
static void adopt_core(void) {
    int cpu = sched_getcpu(), c = cpu >= 0 && cpu < CPU_SETSIZE ? core_of[cpu] : NOBODY, nobody = NOBODY;
    if (c != NOBODY && my_core() == NOBODY && shared->held < most_held &&
        atomic_compare_exchange_strong(&shared->cores[c].holder, &nobody, me)) {
        shared->held++;
        homes[me] = c;
        shared->cores[c].resumed = now_ns();
        shared->cores[c].turns++;
    }
    if (shared->starting == me + 2) {
        shared->starting = 0;
        if (my_core() != NOBODY) start_core();
    }
}

static PyObject *set_up(PyObject *self, PyObject *args) {
    int count;
    if (!PyArg_ParseTuple(args, "ii", &count, &most_held)) return NULL;
    if (sched_getaffinity(0, sizeof all_cpus, &all_cpus)) return PyErr_SetFromErrno(PyExc_OSError);
    if (!cpu_of && !(cpu_of = malloc(2 * CPU_SETSIZE * sizeof *cpu_of))) return PyErr_NoMemory();
    core_of = cpu_of + CPU_SETSIZE;
    place_count = count;
    core_count = 0;
    for (int cpu = 0; cpu < CPU_SETSIZE; cpu++) {
        core_of[cpu] = CPU_ISSET(cpu, &all_cpus) ? core_count : NOBODY;
        if (core_of[cpu] != NOBODY) cpu_of[core_count++] = cpu;
    }
    queue_size = Py_MAX(SHORTEST_QUEUE, (count / core_count / 2 + 7) / 8 * 8); /* whole cache lines */
    size_t size = sizeof *shared + core_count * (sizeof(Core) + queue_size * sizeof *queues) + count * (sizeof(Node) + sizeof *homes);
    void *memory = mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (memory == MAP_FAILED) return PyErr_SetFromErrno(PyExc_OSError);
    shared = memory;
    nodes = (Node *)&shared->cores[core_count];
    queues = (_Atomic uint64_t *)&nodes[count];
    homes = (_Atomic short *)(queues + core_count * queue_size);
    links = NULL;
    for (int c = 0; c < core_count; c++) shared->cores[c].holder = NOBODY;
    for (int place = 0; place < count; place++) {
        nodes[place].core = NOBODY;
        homes[place] = (int64_t)place * core_count / count;
    }
    Py_RETURN_NONE;
}

static PyObject *arrange(PyObject *self, PyObject *args) {
    const int *first_homes, *all_links;
    Py_ssize_t size, links_size;
    if (!PyArg_ParseTuple(args, "y#y#", &first_homes, &size, &all_links, &links_size)) return NULL;
    if (!(links = malloc(links_size))) return PyErr_NoMemory();
    memcpy(links, all_links, links_size);
    for (size_t place = 0; place < size / sizeof(int); place++) homes[place] = first_homes[place] % core_count;
    Py_RETURN_NONE;
}

static PyObject *enrol(PyObject *self, PyObject *place) {
    me = PyLong_AsLong(place);
    thread = PyThreadState_Get();
    nodes[me].core = NOBODY;
    nodes[me].queued = 0;
    nodes[me].pid = getpid();
    Py_RETURN_NONE;
}

static PyObject *prefetch_on_waking(PyObject *self, PyObject *addresses) {
    const void *libraries[] = {Py_None, &PyBytes_Type, PyObject_Malloc, PyBytes_FromStringAndSize, PyType_GenericAlloc, recv, &errno};
    memcpy(prefetched, libraries, sizeof libraries);
    prefetched_count = Py_ARRAY_LENGTH(libraries);
    for (Py_ssize_t i = 0; i < PyList_Size(addresses) && prefetched_count < MOST_PREFETCHED; i++)
        prefetched[prefetched_count++] = PyLong_AsVoidPtr(PyList_GET_ITEM(addresses, i));
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

static PyObject *forget(PyObject *self, PyObject *number) {
    int place = PyLong_AsLong(number);
    nodes[place].pid = 0;
    Py_RETURN_NONE;
}

static PyObject *wake(PyObject *self, PyObject *place) {
    post(&nodes[PyLong_AsLong(place)]);
    Py_RETURN_NONE;
}

static void enqueue(int place, int64_t time) {
    uint64_t entry = (uint64_t)time << PLACE_BITS | (place + 1);
    if (atomic_exchange(&nodes[place].queued, 1)) return;
    for (int c = homes[place], tried = 0; tried < core_count; c = (c + 1) % core_count, tried++)
        for (_Atomic uint64_t *cell = queues + c * queue_size, *end = cell + queue_size; cell < end; cell++) {
            uint64_t empty = 0;
            if (!*cell && atomic_compare_exchange_strong(cell, &empty, entry)) {
                if (me == NOBODY) start_core();
                return;
            }
        }
    post(&nodes[place]);
}

static PyObject *queue(PyObject *self, PyObject *const *args, Py_ssize_t count) {
    enqueue(PyLong_AsLong(args[0]), PyLong_AsLongLong(args[1]));
    Py_RETURN_NONE;
}

static void await_turn(int place) {
    Node *node = &nodes[place];
    /* Giving up the interpreter's lock touches a dozen pages, so a node with one thread keeps it. */
    PyThreadState *saved = place == me && !thread->next && !thread->prev ? NULL : PyEval_SaveThread();
    if (place != me || (!take_post(node) && !hand_over(1))) await_post(node);
    take_post(node);
    node->queued = 0;
    if (place == me && (my_core() == NOBODY || shared->starting)) adopt_core();
    if (saved) PyEval_RestoreThread(saved);
}

static PyObject *sleep_until_woken(PyObject *self, PyObject *place) {
    await_turn(PyLong_AsLong(place));
    Py_RETURN_NONE;
}

static PyObject *release(PyObject *self, PyObject *none) {
    if (hand_over(0)) {
        nodes[me].queued = 0;
        release(self, none);
    }
    Py_RETURN_NONE;
}

/* A node that was killed or stopped may have had another in hand, which is then marked as queued and is in no queue.
   The others soon wait for that one, so it is enough to look while no core is in use. */
static void wake_dropped(void) {
    uint64_t entry;
    if (shared->held || shared->starting || find(0, core_count, NOBODY, &entry)) return;
    for (Node *node = nodes; node < nodes + place_count; node++)
        if (node->queued && !node->posted) post(node);
}

static PyObject *rescue(PyObject *self, PyObject *none) {
    static int starting_seen;
    int held = 0;
    for (int c = 0; c < core_count; c++) {
        Core *core = &shared->cores[c];
        int holder = core->holder;
        if (holder != NOBODY && core->turns == core->turns_seen) {
            give_back(c, holder);
            tie(holder, NOBODY);
        }
        core->turns_seen = core->turns;
        held += core->holder != NOBODY;
    }
    shared->held = held;
    shared->waiting = 0;
    if (shared->starting == starting_seen) shared->starting = 0;
    starting_seen = shared->starting;
    start_core();
    wake_dropped();
    Py_RETURN_NONE;
}

static PyMethodDef functions[] = {
    {"set_up", set_up, METH_VARARGS, NULL},
    {"arrange", arrange, METH_VARARGS, NULL},
    {"enrol", enrol, METH_O, NULL},
    {"prefetch_on_waking", prefetch_on_waking, METH_O, NULL},
    {"forget", forget, METH_O, NULL},
    {"wake", wake, METH_O, NULL},
    {"queue", (PyCFunction)(void (*)(void))queue, METH_FASTCALL, NULL},
    {"sleep", sleep_until_woken, METH_O, NULL},
    {"release", release, METH_NOARGS, NULL},
    {"rescue", rescue, METH_NOARGS, NULL},
    {NULL},
};

static struct PyModuleDef module = {PyModuleDef_HEAD_INIT, "_dispatch", NULL, -1, functions};

PyMODINIT_FUNC PyInit__dispatch(void) {
    static const Dispatch dispatch = {enqueue, await_turn};
    PyObject *self = PyModule_Create(&module), *capsule = PyCapsule_New((void *)&dispatch, DISPATCH_CAPSULE, NULL);
    if (self && PyModule_AddObjectRef(self, "_functions", capsule)) Py_CLEAR(self);
    Py_XDECREF(capsule);
    return self;
}
