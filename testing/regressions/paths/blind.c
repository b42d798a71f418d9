/* LD_PRELOAD: after BLIND_AT looks at a draft of "rst", the next three fail. Each look is told on standard error. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

int fstatat64(int dir, const char *name, struct stat64 *found, int flags) {
    static _Atomic int looks;
    if (strncmp(name, "rst.", 4) == 0 && write(2, "look\n", 5) > 0) {
        int since = looks++ - atoi(getenv("BLIND_AT"));
        if (since >= 0 && since < 3) return errno = EIO, -1;
    }
    return ((__typeof__(&fstatat64))dlsym(RTLD_NEXT, "fstatat64"))(dir, name, found, flags);
}

int fstatat(int dir, const char *name, struct stat *found, int flags) {
    return fstatat64(dir, name, (struct stat64 *)found, flags);
}
