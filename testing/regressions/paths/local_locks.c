/* LD_PRELOAD: every lock of the kind that belongs to an open file is granted, and no other process sees it, as on another node of Lustre with localflock. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdarg.h>

#define GRANT(name) int name(int file, int what, ...) { \
    va_list rest; va_start(rest, what); void *third = va_arg(rest, void *); va_end(rest); \
    if (what == F_OFD_GETLK) ((struct flock *)third)->l_type = F_UNLCK; \
    if (what == F_OFD_SETLK || what == F_OFD_GETLK) return 0; \
    return ((__typeof__(&name))dlsym(RTLD_NEXT, #name))(file, what, third); }

GRANT(fcntl) GRANT(fcntl64)
