/* LD_PRELOAD: each open of a path that contains SLOW_NAME takes SLOW_MICROSECONDS, as on a busy network file system. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

#define REAL(f) ({ static void *p; if (!p) p = dlsym(RTLD_NEXT, #f); (__typeof__(&f))p; })

static void delay(const char *path) {
    if (strstr(path, getenv("SLOW_NAME"))) usleep(atoi(getenv("SLOW_MICROSECONDS")));
}

int openat64(int dir, const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int mode = va_arg(rest, int);
    va_end(rest);
    delay(path);
    return REAL(openat64)(dir, path, flags, mode);
}

long syscall(long number, ...) {
    long words[6];
    va_list rest;
    va_start(rest, number);
    for (int i = 0; i < 6; i++) words[i] = va_arg(rest, long);
    va_end(rest);
    if (number == SYS_openat2) delay((const char *)words[1]);
    return REAL(syscall)(number, words[0], words[1], words[2], words[3], words[4], words[5]);
}
