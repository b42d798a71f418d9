/* Preloaded, this makes every file system one that refuses. With NO_LINKS set it has no hard links.
 * For as long as the path in OVER_QUOTA_WHILE exists, nothing new can be made on it. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_over_quota(const char *path) {
    const char *cause = getenv("OVER_QUOTA_WHILE");
    return cause && strstr(path, "/store/") && access(cause, F_OK) == 0 && access(path, F_OK) != 0;
}

static int fail(int error) {
    errno = error;
    return -1;
}

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int mode = flags & O_CREAT ? va_arg(rest, int) : 0;
    va_end(rest);
    if (flags & O_CREAT && is_over_quota(path)) return fail(EDQUOT);
    return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}

int mkdir(const char *path, mode_t mode) {
    return is_over_quota(path) ? fail(EDQUOT) : syscall(SYS_mkdirat, AT_FDCWD, path, mode);
}

int linkat(int from_dir, const char *from, int to_dir, const char *to, int flags) {
    return getenv("NO_LINKS") ? fail(EPERM) : syscall(SYS_linkat, from_dir, from, to_dir, to, flags);
}
