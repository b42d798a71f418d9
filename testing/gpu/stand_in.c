/* A libcuda.so.1 with two devices and no GPU. It is as unkind as the real one is allowed to be:
 *
 * - A device's address faults if the host touches it.
 * - A copy on a stream happens only when that stream, or its context, is waited for.
 * - A call without a context, or on another context's stream, is an error. So is a copy that leaves its allocation.
 * - A reset frees all of a context, whose successor has the same handle.
 * - A capture is spoilt by any wait for its context, and by calls of threads whose mode is not relaxed.
 * - With CUDA_DEVICE_MAX_CONNECTIONS set, all streams wait for a kernel.
 *
 * It says nothing about speed, or about what the real driver does. */
#define _GNU_SOURCE
#include "driver.h"

#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { INVALID_VALUE = 1, OUT_OF_MEMORY = 2, NOT_INITIALIZED = 3, INVALID_CONTEXT = 201, INVALID_HANDLE = 400,
       ILLEGAL_ADDRESS = 700, CAPTURE_INVALIDATED = 901 };
enum { DEVICES = 2, MOST = 4096 };
#define TOTAL ((size_t)4 << 30)

struct copy { char *to, *from; size_t to_pitch, from_pitch, width, height; };
struct context { size_t used; } contexts[DEVICES];
static struct stream { context owner; struct copy *copies; size_t count; } streams[MOST];
static struct allocation { device_address start; size_t size; char *bytes; context owner; enum { PLAIN, POOLED, MANAGED, PINNED } kind; } memory[MOST];
static int is_initialized, stream_count, memory_count, is_capturing, is_spoilt;
static double stalled_until;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static __thread context stack[8];
static __thread int depth, capture_mode;
struct stand_in stand_in;

static void unlock(int *unused) { (void)unused, pthread_mutex_unlock(&mutex); }
#define LOCKED __attribute__((cleanup(unlock))) int locked = pthread_mutex_lock(&mutex)
#define CURRENT stack[depth]
#define IN_CONTEXT \
    if (!CURRENT) return INVALID_CONTEXT; \
    LOCKED; \
    is_spoilt |= is_capturing && capture_mode != RELAXED_CAPTURE

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static struct allocation *holder(device_address address) {
    for (int at = 0; at < memory_count; at++)
        if (address - memory[at].start < memory[at].size) return memory + at;
    return NULL;
}

/* Where the bytes really are, or NULL if they leave their allocation. */
static char *real(device_address address, size_t length) {
    struct allocation *in = holder(address);
    if (!in) return (char *)address;
    return address + length > in->start + in->size ? NULL : in->bytes + (address - in->start);
}

static void perform(struct copy it) {
    for (size_t row = 0; row < it.height; row++) memcpy(it.to + row * it.to_pitch, it.from + row * it.from_pitch, it.width);
}

static void drain(stream it) {
    for (size_t at = 0; at < it->count; at++) perform(it->copies[at]);
    it->count = 0;
}

static int enqueue(device_address to, size_t to_pitch, device_address from, size_t from_pitch, size_t width, size_t height, stream on) {
    IN_CONTEXT;
    struct copy it = {real(to, to_pitch * (height - 1) + width), real(from, from_pitch * (height - 1) + width), to_pitch, from_pitch, width, height};
    if (!it.to || !it.from || to_pitch < width || from_pitch < width) return INVALID_VALUE;
    if (!on) return perform(it), 0;
    if (on->owner != CURRENT) return INVALID_HANDLE;
    stand_in.copies++;
    on->copies = realloc(on->copies, (on->count + 1) * sizeof it);
    on->copies[on->count++] = it;
    return 0;
}

static void *map(size_t size, int protection) {
    return mmap(NULL, size, protection, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
}

static int allocate(device_address *start, size_t size, int kind) {
    IN_CONTEXT;
    if (memory_count == MOST || (kind != PINNED && size > TOTAL - CURRENT->used)) return OUT_OF_MEMORY;
    char *bytes = map(size, PROT_READ | PROT_WRITE);
    *start = (device_address)(kind == MANAGED || kind == PINNED ? bytes : map(size, PROT_NONE));
    memory[memory_count++] = (struct allocation){*start, size, bytes, CURRENT, kind};
    if (kind == PINNED) stand_in.most_pinned += size;
    else CURRENT->used += size, stand_in.allocations++;
    return 0;
}

/* Its addresses are never used again, and fault. */
static void release(struct allocation *it) {
    mmap(it->bytes, it->size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_FIXED, -1, 0);
    if (it->kind != PINNED) it->owner->used -= it->size, stand_in.allocations--;
    it->size = 0;
}

int cuInit(unsigned flags) { return is_initialized = !flags, 0; }
int cuDriverGetVersion(int *version) { return *version = 0; }
int cuGetErrorName(int code, const char **name) { return *name = code == ILLEGAL_ADDRESS ? "CUDA_ERROR_ILLEGAL_ADDRESS" : NULL, !*name; }
int cuDeviceGetCount(int *count) { return *count = DEVICES, 0; }
int cuDeviceGet(int *device, int ordinal) { return *device = ordinal, 0; }
int cuDevicePrimaryCtxRetain(context *it, int device) { return *it = contexts + device, 0; }
int cuCtxSetCurrent(context it) { return CURRENT = it, 0; }
int cuCtxGetCurrent(context *it) { return *it = CURRENT, 0; }
int cuCtxGetDevice(int *device) { return CURRENT ? *device = CURRENT - contexts, 0 : INVALID_CONTEXT; }
int cuCtxPushCurrent_v2(context it) { return stack[++depth] = it, 0; }
int cuCtxPopCurrent_v2(context *it) { return *it = stack[depth--], 0; }
int cuMemAlloc_v2(device_address *start, size_t size) { return allocate(start, size, PLAIN); }
int cuMemAllocManaged(device_address *start, size_t size, unsigned flags) { return (void)flags, allocate(start, size, MANAGED); }
int cuMemAllocAsync(device_address *start, size_t size, stream on) { return (void)on, allocate(start, size, POOLED); }
int cuMemHostAlloc(void **start, size_t size, unsigned flags) { return (void)flags, allocate((device_address *)start, size, PINNED); }
int cuMemcpy(device_address to, device_address from, size_t bytes) { return enqueue(to, bytes, from, bytes, bytes, 1, NULL); }
int cuMemcpyAsync(device_address to, device_address from, size_t bytes, stream on) { return enqueue(to, bytes, from, bytes, bytes, 1, on); }
int cuModuleLoadData(void **module, const void *image) { return *module = (void *)image, 0; }
int cuModuleGetFunction(void **function, void *module, const char *name) { return (void)name, *function = module, 0; }

int cuMemcpy2DAsync_v2(const rectangle *it, stream on) {
    device_address to = it->to.kind == HOST_MEMORY ? (device_address)it->to.host : it->to.device;
    device_address from = it->from.kind == HOST_MEMORY ? (device_address)it->from.host : it->from.device;
    return enqueue(to, it->to.pitch, from, it->from.pitch, it->width, it->height, on);
}

int cuThreadExchangeStreamCaptureMode(int *mode) {
    int old = capture_mode;
    return capture_mode = *mode, *mode = old, 0;
}

int cuStreamBeginCapture_v2(stream on, int mode) {
    LOCKED;
    return (void)on, is_capturing = mode == GLOBAL_CAPTURE, is_spoilt = 0;
}

int cuStreamEndCapture(stream on, void **graph) {
    LOCKED;
    return *graph = on, is_capturing = 0, is_spoilt ? CAPTURE_INVALIDATED : 0;
}

/* The only kernel spins for the nanoseconds that are its first argument. */
int cuLaunchKernel(void *function, unsigned x, unsigned y, unsigned z, unsigned a, unsigned b, unsigned c, unsigned shared,
                   stream on, void **arguments, void **extra) {
    LOCKED;
    (void)function, (void)x, (void)y, (void)z, (void)a, (void)b, (void)c, (void)shared, (void)on, (void)extra;
    if (getenv("CUDA_DEVICE_MAX_CONNECTIONS")) stalled_until = now() + *(uint64_t *)arguments[0] / 1e9;
    return 0;
}

int cuMemGetInfo_v2(size_t *free, size_t *total) {
    IN_CONTEXT;
    return *total = TOTAL, *free = TOTAL - CURRENT->used, 0;
}

int cuMemFree_v2(device_address start) {
    IN_CONTEXT;
    struct allocation *it = holder(start);
    return it && it->start == start ? release(it), 0 : INVALID_VALUE;
}

int cuDevicePrimaryCtxReset_v2(int device) {
    LOCKED;
    for (int at = 0; at < memory_count; at++)
        if (memory[at].owner == contexts + device && memory[at].size) release(memory + at);
    for (int at = 0; at < stream_count; at++)
        if (streams[at].owner == contexts + device) streams[at].owner = NULL;
    return 0;
}

int cuStreamCreate(stream *it, unsigned flags) {
    IN_CONTEXT;
    if (flags != NON_BLOCKING || stream_count == MOST) return INVALID_VALUE;
    *it = streams + stream_count++;
    return (*it)->owner = CURRENT, 0;
}

int cuStreamSynchronize(stream it) {
    IN_CONTEXT;
    if (it->owner != CURRENT) return INVALID_HANDLE;
    if (stand_in.waits_left && !--stand_in.waits_left) {
        stalled_until = now() + stand_in.stall_seconds;
        stand_in.has_failed = !stand_in.stall_seconds;
    }
    stand_in.stalls += now() < stalled_until;
    while (now() < stalled_until) pthread_mutex_unlock(&mutex), usleep(10000), pthread_mutex_lock(&mutex);
    if (stand_in.has_failed) return it->count = 0, ILLEGAL_ADDRESS;
    return drain(it), 0;
}

int cuCtxSynchronize(void) {
    IN_CONTEXT;
    is_spoilt |= is_capturing;
    for (int at = 0; at < stream_count; at++)
        if (streams[at].owner == CURRENT) drain(streams + at);
    return stand_in.has_failed ? ILLEGAL_ADDRESS : 0;
}

int cuPointerGetAttributes(unsigned count, const int *asked, void **into, device_address address) {
    LOCKED;
    if (!is_initialized) return NOT_INITIALIZED;
    if (stand_in.has_failed) return ILLEGAL_ADDRESS;
    struct allocation *it = holder(address);
    for (unsigned at = 0; at < count; at++) switch (asked[at]) {
        case 1: *(context *)into[at] = it && it->kind != POOLED ? it->owner : NULL; break;
        case 2: *(unsigned *)into[at] = !it ? 0 : it->kind == PINNED ? HOST_MEMORY : DEVICE_MEMORY; break;
        case 7: *(uint64_t *)into[at] = it ? it - memory + 1 : 0; break;
        case 8: *(unsigned *)into[at] = it && it->kind == MANAGED; break;
        case 9: *(int *)into[at] = it ? it->owner - contexts : -2; break;
        default: return INVALID_VALUE;
    }
    return 0;
}
