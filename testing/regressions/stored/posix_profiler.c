/* LD_PRELOAD: counts the calls with which PnetCDF clobbers, as a profiler of POSIX calls does. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <unistd.h>

int posix_calls;

#define COUNT(function, parameters, arguments)                                                     \
    int function parameters {                                                                      \
        int result = ((__typeof__(function) *)dlsym(RTLD_NEXT, #function))arguments;               \
        return posix_calls++, result;                                                              \
    }

COUNT(access, (const char *path, int mode), (path, mode))
COUNT(truncate, (const char *path, off_t length), (path, length))
COUNT(unlink, (const char *path), (path))
