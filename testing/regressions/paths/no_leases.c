/* LD_PRELOAD: the file system has no leases. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>

#define REFUSE(name) int name(int file, int what, ...) { \
    va_list rest; va_start(rest, what); void *third = va_arg(rest, void *); va_end(rest); \
    if (what == F_SETLEASE) return errno = EINVAL, -1; \
    return ((__typeof__(&name))dlsym(RTLD_NEXT, #name))(file, what, third); }

REFUSE(fcntl) REFUSE(fcntl64)
