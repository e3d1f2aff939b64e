/* Included before mypyc's C, after direct_objects.h. _prefetch.py documents it, and journal/shared-machinery.md has the figures. */

#ifdef __x86_64__ /* other processors' clocks are too coarse to time one read */

enum {
    CACHE_LINE = 64,
    MOST_SURVEYED = 1 << 16, /* lines, from the region's start */
    MOST_FETCHED = 2048,
    ROUNDS = 6,      /* of a survey. Each reads a line once, in some turn */
    FULL_ROUNDS = 2, /* the later ones pass over the lines that have never been quick */
    ENOUGH_QUICK = 2,
    FIRST_SURVEY = 300, /* turns. The pause then grows tenfold, up to the next */
    LONGEST_PAUSE = 30000,
    SLACK_TICKS = 30, /* a quick read takes at most so much longer than the quickest */
};

typedef struct {
    unsigned lines, mask; /* the mask of the next power of two */
    unsigned round, step;
    uint64_t quick_ticks;
    uint8_t times_quick[];
} Survey;

SHARED struct {
    uint16_t *lines;
    unsigned count;
    unsigned turns, pause; /* since the last survey, and until the next */
    Survey *survey;
} swapchain_prefetch = {.pause = FIRST_SURVEY};

static inline uint64_t ticks_of_a_read(const volatile char *address) {
    __builtin_ia32_lfence();
    uint64_t start = __builtin_ia32_rdtsc();
    __builtin_ia32_lfence();
    (void)*address;
    __builtin_ia32_lfence();
    return __builtin_ia32_rdtsc() - start;
}

static inline Survey *begin_survey(Region *region) {
    unsigned lines = Py_MIN((region->unused - (char *)region) / CACHE_LINE, MOST_SURVEYED);
    Survey *survey = PyMem_Calloc(1, sizeof *survey + lines);
    if (!survey) return NULL;
    survey->lines = lines;
    survey->mask = UINT_MAX >> __builtin_clz(lines);
    survey->quick_ticks = UINT64_MAX;
    for (int i = 0; i < 100; i++) {
        uint64_t ticks = ticks_of_a_read((char *)region) + SLACK_TICKS;
        survey->quick_ticks = Py_MIN(survey->quick_ticks, ticks);
    }
    return survey;
}

/* A few lines in each turn, and in a scattered order, or the processor would fetch the next ones by itself. */
static inline void go_on_surveying(Survey *survey, Region *region) {
    for (unsigned left = 64 + survey->lines / 64; left && survey->step <= survey->mask; survey->step++) {
        unsigned line = (uint64_t)survey->step * (survey->step + 1) / 2 * 0x9E3779B1 & survey->mask;
        if (line >= survey->lines || (survey->round >= FULL_ROUNDS && !survey->times_quick[line])) continue;
        survey->times_quick[line] += ticks_of_a_read((char *)region + CACHE_LINE * line) < survey->quick_ticks;
        left--;
    }
    if (survey->step > survey->mask) survey->round++, survey->step = 0;
}

/* If most lines were quick, the node has a core nearly to itself, and has no need to fetch any. */
static inline void end_survey(Survey *survey) {
    unsigned count = 0, found = 0;
    for (unsigned line = 0; line < survey->lines; line++) found += survey->times_quick[line] >= ENOUGH_QUICK;
    found = found > survey->lines / 2 ? 0 : Py_MIN(found, MOST_FETCHED);
    PyMem_Free(swapchain_prefetch.lines);
    uint16_t *lines = swapchain_prefetch.lines = PyMem_Malloc(found * sizeof *lines);
    for (unsigned line = 0; lines && count < found; line++)
        if (survey->times_quick[line] >= ENOUGH_QUICK) lines[count++] = line;
    swapchain_prefetch.count = count;
    swapchain_prefetch.turns = 0;
    swapchain_prefetch.pause = Py_MIN(Py_MAX(10 * swapchain_prefetch.pause, survey->lines / 4), LONGEST_PAUSE);
    swapchain_prefetch.survey = NULL;
    PyMem_Free(survey);
}

SHARED __attribute__((cold)) void swapchain_survey(Region *region) {
    Survey *survey = swapchain_prefetch.survey;
    swapchain_prefetch.count = 0;
    if (!survey) swapchain_prefetch.survey = begin_survey(region);
    else if (survey->round < ROUNDS) go_on_surveying(survey, region);
    else end_survey(survey);
}

static inline char swapchain_begin_turn(void) {
    for (unsigned i = 0; i < swapchain_prefetch.count; i++)
        __builtin_prefetch((char *)swapchain_objects.region + CACHE_LINE * swapchain_prefetch.lines[i]);
    return CPY_NONE;
}

static inline char swapchain_end_turn(void) {
    Region *region = swapchain_objects.region;
    if (unlikely(++swapchain_prefetch.turns > swapchain_prefetch.pause) && region) swapchain_survey(region);
    return CPY_NONE;
}

#else
#define swapchain_begin_turn() CPY_NONE
#define swapchain_end_turn() CPY_NONE
#endif
