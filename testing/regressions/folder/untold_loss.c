/* LD_PRELOAD: a Lustre client that loses the first large write of a save, and has told another process of that.
 *
 * With UNTOLD_LOSS_OF, it is the first write to a small file of that name instead.
 * The file UNTOLD_LOSS_LOG is made when the write is lost. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/vfs.h>
#include <unistd.h>

#define REAL(f) ((__typeof__(&f))dlsym(RTLD_NEXT, #f))

int fstatfs64(int fd, struct statfs64 *found) {
    int result = REAL(fstatfs64)(fd, found);
    found->f_type = 0x0BD00BD0;
    return result;
}

static int is_first_loss(void) {
    int log = open(getenv("UNTOLD_LOSS_LOG"), O_CREAT | O_EXCL | O_WRONLY, 0600);
    return log >= 0 && close(log) == 0;
}

ssize_t pwrite64(int fd, const void *bytes, size_t count, off64_t at) {
    if (!getenv("UNTOLD_LOSS_OF") && count >= 65536 && is_first_loss()) return count;
    return REAL(pwrite64)(fd, bytes, count, at);
}

ssize_t write(int fd, const void *bytes, size_t count) {
    char link[40], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    const char *wanted = getenv("UNTOLD_LOSS_OF");
    const char *name = wanted && readlink(link, path, sizeof path - 1) > 0 ? strrchr(path, '/') : NULL;
    if (name && !strcmp(name + 1, wanted) && is_first_loss()) return count;
    return REAL(write)(fd, bytes, count);
}
