/* LD_PRELOAD: MPI's reads of a draft fail. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

#define REAL(function) ((__typeof__(&function))dlsym(RTLD_NEXT, #function))

static int trips(int descriptor) {
    char link[64], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", descriptor);
    return readlink(link, path, sizeof path - 1) > 0 && strstr(path, "sheaf-incomplete/rst.") && fputs("tripped\n", stderr) >= 0;
}

ssize_t pread(int file, void *bytes, size_t size, off_t at) {
    if (!trips(file)) return REAL(pread)(file, bytes, size, at);
    errno = EIO;
    return -1;
}
