/* LD_PRELOAD: the file system gives all files the mode ONE_MODE and all directories 0770, and refuses to change a mode. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#define REAL(function) ((__typeof__(&function))dlsym(RTLD_NEXT, #function))

static long opened(long file, long flags) {
    if (file >= 0 && flags & O_CREAT) REAL(fchmod)(file, strtol(getenv("ONE_MODE"), 0, 8));
    return file;
}

long syscall(long number, ...) {
    va_list rest;
    long a[6];
    va_start(rest, number);
    for (int i = 0; i < 6; i++) a[i] = va_arg(rest, long);
    va_end(rest);
    long result = REAL(syscall)(number, a[0], a[1], a[2], a[3], a[4], a[5]);
    return number == SYS_openat2 ? opened(result, *(long *)a[2]) : result;
}

int openat64(int dir, const char *name, int flags, ...) { return opened(REAL(openat64)(dir, name, flags, 0600), flags); }
int mkdirat(int dir, const char *name, mode_t mode) { return REAL(mkdirat)(dir, name, mode) ? -1 : fchmodat(dir, name, 0770, 0); }
int fchmod(int file, mode_t mode) { return errno = EPERM, -1; }
