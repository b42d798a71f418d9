/* LD_PRELOAD: a write to a file `.copy` by any thread but the first stops for 5 s in its middle. */
#define _GNU_SOURCE
#include <fnmatch.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pwrite64(int file, const void *bytes, size_t size, off64_t at) {
    char link[64], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", file);
    if (gettid() != getpid() && readlink(link, path, sizeof path - 1) > 0 && !fnmatch("*.copy", path, 0)) {
        syscall(SYS_pwrite64, file, bytes, size / 2, at);
        sleep(5);
    }
    return syscall(SYS_pwrite64, file, bytes, size, at);
}
