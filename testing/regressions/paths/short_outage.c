/* LD_PRELOAD: at the second write to a file `.copy`, every call on a descriptor of such a file fails with EIO until this thread has slept.
 * With STAT_WORKS, fstat is spared. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fnmatch.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

#define REAL(function) ((__typeof__(&function))dlsym(RTLD_NEXT, #function))

static _Thread_local int writes, is_out;

static int fails(int file, int is_write) {
    char link[64], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) < 0 || fnmatch("*.copy", path, 0)) return 0;
    if (is_write && ++writes == 2) is_out = dprintf(2, "tripped\n");
    return is_out ? errno = EIO : 0;
}

ssize_t pwrite64(int file, const void *bytes, size_t size, off64_t at) { return fails(file, 1) ? -1 : REAL(pwrite64)(file, bytes, size, at); }
int fsync(int file) { return fails(file, 0) ? -1 : REAL(fsync)(file); }
int fstat(int file, struct stat *found) { return !getenv("STAT_WORKS") && fails(file, 0) ? -1 : REAL(fstat)(file, found); }
int fstat64(int file, struct stat64 *found) { return !getenv("STAT_WORKS") && fails(file, 0) ? -1 : REAL(fstat64)(file, found); }
int nanosleep(const struct timespec *time, struct timespec *left) { return is_out = 0, REAL(nanosleep)(time, left); }
int clock_nanosleep(clockid_t clock, int flags, const struct timespec *time, struct timespec *left) {
    return is_out = 0, REAL(clock_nanosleep)(clock, flags, time, left);
}
