/* LD_PRELOAD: a file system that keeps the times of writes in whole seconds, as Lustre does. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <sys/stat.h>

#define REAL(f) ((__typeof__(&f))dlsym(RTLD_NEXT, #f))

int statx(int dir, const char *restrict name, int flags, unsigned mask, struct statx *restrict found) {
    int result = REAL(statx)(dir, name, flags, mask, found);
    if (result == 0) found->stx_mtime.tv_nsec = 0;
    return result;
}
