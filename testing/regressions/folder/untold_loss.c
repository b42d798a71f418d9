/* LD_PRELOAD: a Lustre client that loses the first large write of a save, and has told another process of that.
 *
 * The file UNTOLD_LOSS_LOG is made when the write is lost. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/vfs.h>
#include <unistd.h>

#define REAL(f) ((__typeof__(&f))dlsym(RTLD_NEXT, #f))

int fstatfs64(int fd, struct statfs64 *found) {
    int result = REAL(fstatfs64)(fd, found);
    found->f_type = 0x0BD00BD0;
    return result;
}

ssize_t pwrite64(int fd, const void *bytes, size_t count, off64_t at) {
    int log = count >= 65536 ? open(getenv("UNTOLD_LOSS_LOG"), O_CREAT | O_EXCL | O_WRONLY, 0600) : -1;
    if (log < 0) return REAL(pwrite64)(fd, bytes, count, at);
    close(log);
    return count;
}
