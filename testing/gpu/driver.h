/* As much of CUDA's driver as Sheaf and its tests call, so that neither needs the toolkit. */
#include <stddef.h>
#include <stdint.h>

typedef uint64_t device_address;
typedef struct context *context;
typedef struct stream *stream;
typedef struct {
    size_t x, y;
    unsigned kind;
    void *host;
    device_address device;
    void *array;
    size_t pitch;
} side;
typedef struct {
    side from, to;
    size_t width, height;
} rectangle;

enum { HOST_MEMORY = 1, DEVICE_MEMORY = 2, NON_BLOCKING = 1, GLOBAL_CAPTURE = 0, RELAXED_CAPTURE = 2 };

int cuInit(unsigned flags);
int cuDriverGetVersion(int *version);
int cuGetErrorName(int code, const char **name);
int cuDeviceGetCount(int *count);
int cuDeviceGet(int *device, int ordinal);
int cuDevicePrimaryCtxRetain(context *, int device);
int cuDevicePrimaryCtxReset_v2(int device);
int cuCtxSetCurrent(context);
int cuCtxGetCurrent(context *);
int cuCtxGetDevice(int *device);
int cuCtxPushCurrent_v2(context);
int cuCtxPopCurrent_v2(context *);
int cuCtxSynchronize(void);
int cuThreadExchangeStreamCaptureMode(int *mode);
int cuStreamCreate(stream *, unsigned flags);
int cuStreamSynchronize(stream);
int cuStreamBeginCapture_v2(stream, int mode);
int cuStreamEndCapture(stream, void **graph);
int cuPointerGetAttributes(unsigned count, const int *asked, void **into, device_address);
int cuMemGetInfo_v2(size_t *free, size_t *total);
int cuMemAlloc_v2(device_address *, size_t bytes);
int cuMemAllocManaged(device_address *, size_t bytes, unsigned flags);
int cuMemAllocAsync(device_address *, size_t bytes, stream);
int cuMemHostAlloc(void **, size_t bytes, unsigned flags);
int cuMemFree_v2(device_address);
int cuMemcpy(device_address to, device_address from, size_t bytes);
int cuMemcpyAsync(device_address to, device_address from, size_t bytes, stream);
int cuMemcpy2DAsync_v2(const rectangle *, stream);
int cuModuleLoadData(void **module, const void *image);
int cuModuleGetFunction(void **function, void *module, const char *name);
int cuLaunchKernel(void *function, unsigned grid_x, unsigned grid_y, unsigned grid_z, unsigned block_x, unsigned block_y,
                   unsigned block_z, unsigned shared_bytes, stream, void **arguments, void **extra);

/* Only the stand-in has this. */
extern struct stand_in {
    long copies;        /* how many have been asked for */
    long waits_left;    /* if not 0, so many waits for a stream pass before the trouble begins */
    int stall_seconds;  /* the trouble is a stall of this length, or with 0 that all waits fail */
    int has_failed;
    long stalls;        /* how many waits have been held up */
    long allocations;   /* of a device's memory, which have not been freed */
    long most_pinned;   /* bytes */
} stand_in __attribute__((weak));
