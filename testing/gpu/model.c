#include "model.h"

#include <string.h>

static const char SPIN[] =
    ".version 7.0\n.target sm_70\n.address_size 64\n"
    ".visible .entry spin(.param .u64 nanoseconds) { .reg .u64 end, now; .reg .pred is_early;\n"
    "ld.param.u64 end, [nanoseconds]; mov.u64 now, %globaltimer; add.u64 end, end, now;\n"
    "again: mov.u64 now, %globaltimer; setp.lt.u64 is_early, now, end; @is_early bra again; ret; }\n";

/* The first device and the last, which may be the same. */
static struct { context context; stream stream; void *spin; } devices[2];
stream model_stream;

void model_start(void) {
    int count;
    CUDA(cuInit(0));
    CUDA(cuDeviceGetCount(&count));
    for (int at = 1; at >= 0; at--) {
        void *module;
        CUDA(cuDevicePrimaryCtxRetain(&devices[at].context, at * (count - 1)));
        CUDA(cuCtxSetCurrent(devices[at].context));
        CUDA(cuStreamCreate(&devices[at].stream, NON_BLOCKING));
        CUDA(cuModuleLoadData(&module, SPIN));
        CUDA(cuModuleGetFunction(&devices[at].spin, module, "spin"));
    }
    model_stream = devices[0].stream;
}

void *model_allocate(size_t bytes, int place) {
    device_address start;
    context popped;
    if (place == ON_HOST) return malloc(bytes);
    CUDA(cuCtxPushCurrent_v2(devices[place == ON_LAST_DEVICE].context));
    if (place == MANAGED) CUDA(cuMemAllocManaged(&start, bytes, 1));
    else if (place == PINNED) CUDA(cuMemHostAlloc((void **)&start, bytes, 0));
    else if (place == IN_POOL) CUDA(cuMemAllocAsync(&start, bytes, model_stream));
    else CUDA(cuMemAlloc_v2(&start, bytes));
    CUDA(cuCtxPopCurrent_v2(&popped));
    return (void *)start;
}

static void wait_for_all(void) {
    context popped;
    for (int at = 0; at < 2; at++) CUDA(cuCtxPushCurrent_v2(devices[at].context) || cuCtxSynchronize() || cuCtxPopCurrent_v2(&popped));
}

void model_copy(void *to, const void *from, size_t bytes) {
    wait_for_all();
    CUDA(cuMemcpy((device_address)to, (device_address)from, bytes));
    wait_for_all();
}

static void spin(int device, double seconds) {
    uint64_t nanoseconds = seconds * 1e9;
    CUDA(cuLaunchKernel(devices[device].spin, 1, 1, 1, 1, 1, 1, 0, devices[device].stream, (void *[]){&nanoseconds}, NULL));
}

void model_spin(double seconds) { spin(0, seconds); }

void model_launch(void *to, int place, const void *from, size_t bytes) {
    int device = place == ON_LAST_DEVICE;
    context popped;
    if (place == ON_HOST || place == PINNED) {
        memcpy(to, from, bytes);
        return;
    }
    /* The device reads this itself, so the host waits for nothing. */
    void *pinned = memcpy(model_allocate(bytes, PINNED), from, bytes);
    CUDA(cuCtxPushCurrent_v2(devices[device].context));
    spin(device, 0.1);
    CUDA(cuMemcpyAsync((device_address)to, (device_address)pinned, bytes, devices[device].stream));
    CUDA(cuCtxPopCurrent_v2(&popped));
}
