/* LD_PRELOAD: while the file $NO_ROOM exists, a server cannot write objects. Its own records are still written. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int is_object(int fd) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) < 0 || !strstr(path, "/data/server-")) return 0;
    return strspn(strrchr(path, '/') + 1, "0123456789abcdef") >= 8;
}

ssize_t pwrite64(int fd, const void *bytes, size_t count, off64_t at) {
    if (!access(getenv("NO_ROOM"), F_OK) && is_object(fd)) return errno = ENOSPC, -1;
    return ((__typeof__(&pwrite64))dlsym(RTLD_NEXT, "pwrite64"))(fd, bytes, count, at);
}
