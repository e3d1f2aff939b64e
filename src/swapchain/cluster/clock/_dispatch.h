/* What _dispatch.c offers to other compiled code. */

#include <stdint.h>

#define DISPATCH_CAPSULE "swapchain.cluster.clock._dispatch._functions"

typedef struct {
    void (*queue)(int place, int64_t time);
    void (*sleep)(int place);
} Dispatch;
