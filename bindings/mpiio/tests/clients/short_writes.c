/* Preloaded after the layer, this lets pwrite take only 4 KiB a call, as POSIX allows. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <unistd.h>

ssize_t pwrite(int file, const void *bytes, size_t size, off_t at) {
    __typeof__(pwrite) *next = dlsym(RTLD_NEXT, "pwrite");
    return next(file, bytes, size < 4096 ? size : 4096, at);
}
