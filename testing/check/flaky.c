/* LD_PRELOAD: while the file CHECK_FLAKY exists, one call in N on the store's files fails. That file holds N, or nothing for 20.
 * A call that changes something may fail after it has acted, as when a reply is lost. A transfer may be short.
 * A sync that fails loses this process's last write to that file, and the next sync succeeds, as on Linux. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#define REAL(name) ({ static void *real; if (!real) real = dlsym(RTLD_NEXT, #name); (__typeof__(&name))real; })
#define PAGE 4096
#define SLOTS 1024

enum { LOOKS, CHANGES, GROWS };

static unsigned dice(unsigned sides) {
    unsigned value;
    return getrandom(&value, sizeof value, 0) > 0 ? value % sides : 1;
}

/* N, or 0 while all is well. */
static int rarity(void) {
    char text[16] = "";
    const char *flag = getenv("CHECK_FLAKY");
    int fd = flag ? syscall(SYS_openat, AT_FDCWD, flag, O_RDONLY | O_CLOEXEC) : -1;
    if (fd < 0) return 0;
    syscall(SYS_read, fd, text, sizeof text - 1);
    close(fd);
    return atoi(text) ? atoi(text) : 20;
}

static int is_stored(int at, const char *path) {
    char link[32], place[4096] = "";
    if (!path || path[0] != '/') {
        snprintf(link, sizeof link, "/proc/self/fd/%d", at);
        path = readlink(link, place, sizeof place - 1) > 0 ? place : "";
    }
    return strstr(path, "/disk/store") || strstr(path, "/disk/server-");
}

/* The error that this call is to give, or 0. */
static int fate(int effect, int at, const char *path) {
    static const int errors[] = {EIO, EIO, ETIMEDOUT, ENOSPC, EDQUOT};
    int saved = errno, one_in = rarity();
    int error = one_in && !dice(one_in) && is_stored(at, path) ? errors[dice(effect == GROWS ? 5 : 3)] : 0;
    errno = saved;
    return error;
}

#define FLAKY(effect, at, path, call)                                     \
    int error = fate(effect, at, path);                                   \
    if (!error) return call;                                              \
    if (effect != LOOKS && error != ENOSPC && error != EDQUOT && dice(2)) \
        (void)call;                                                       \
    return errno = error, -1;

/* The last write to each file since its last sync. The time of birth tells apart files that have had one inode. */
typedef struct { unsigned long inode, born; off64_t offset; ssize_t length; } unsynced;
static unsynced slots[SLOTS];
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;

/* Notes a write, which may have no length, and gives the one that was noted before. */
static unsynced exchange(int fd, off64_t offset, ssize_t length) {
    struct statx file;
    int saved = errno;
    if (syscall(SYS_statx, fd, "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &file)) return errno = saved, (unsynced){0};
    unsynced new = {file.stx_ino, file.stx_btime.tv_sec * 1000000000 + file.stx_btime.tv_nsec, offset, length};
    pthread_mutex_lock(&lock);
    unsynced old = slots[new.inode % SLOTS];
    slots[new.inode % SLOTS] = new;
    pthread_mutex_unlock(&lock);
    return old.inode == new.inode && old.born == new.born ? old : (unsynced){0};
}

static ssize_t noted(int fd, off64_t offset, ssize_t length) {
    if (length > 0) exchange(fd, offset, length);
    return length;
}

static int synced(int fd, int (*sync)(int)) {
    unsynced last = exchange(fd, 0, 0);
    int error = fate(CHANGES, fd, NULL);
    if (!error) return sync(fd);
    if (last.length) fallocate(fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, last.offset, last.length);
    return errno = error, -1;
}

static size_t shortened(int fd, size_t length) { return length >= 2 * PAGE && fate(LOOKS, fd, NULL) ? length / (2 * PAGE) * PAGE : length; }

int fsync(int fd) { return synced(fd, REAL(fsync)); }
int fdatasync(int fd) { return synced(fd, REAL(fdatasync)); }
ssize_t pread64(int fd, void *to, size_t length, off64_t offset) { FLAKY(LOOKS, fd, NULL, REAL(pread64)(fd, to, shortened(fd, length), offset)) }
ssize_t pwrite64(int fd, const void *from, size_t length, off64_t offset) {
    FLAKY(GROWS, fd, NULL, noted(fd, offset, REAL(pwrite64)(fd, from, shortened(fd, length), offset)))
}
ssize_t pwritev(int fd, const struct iovec *from, int count, off_t offset) {
    FLAKY(GROWS, fd, NULL, noted(fd, offset, REAL(pwritev)(fd, from, count, offset)))
}
int ftruncate64(int fd, off64_t length) { FLAKY(CHANGES, fd, NULL, REAL(ftruncate64)(fd, length)) }
int rename(const char *from, const char *to) { FLAKY(GROWS, AT_FDCWD, to, REAL(rename)(from, to)) }
int renameat(int a, const char *from, int b, const char *to) { FLAKY(GROWS, b, to, REAL(renameat)(a, from, b, to)) }
int renameat2(int a, const char *from, int b, const char *to, unsigned flags) { FLAKY(GROWS, b, to, REAL(renameat2)(a, from, b, to, flags)) }
int linkat(int a, const char *from, int b, const char *to, int flags) { FLAKY(GROWS, b, to, REAL(linkat)(a, from, b, to, flags)) }
int mkdir(const char *path, mode_t mode) { FLAKY(GROWS, AT_FDCWD, path, REAL(mkdir)(path, mode)) }
int mkdirat(int at, const char *path, mode_t mode) { FLAKY(GROWS, at, path, REAL(mkdirat)(at, path, mode)) }
int unlink(const char *path) { FLAKY(CHANGES, AT_FDCWD, path, REAL(unlink)(path)) }
int unlinkat(int at, const char *path, int flags) { FLAKY(CHANGES, at, path, REAL(unlinkat)(at, path, flags)) }
int fstatat(int at, const char *path, struct stat *to, int flags) { FLAKY(LOOKS, at, path, REAL(fstatat)(at, path, to, flags)) }
int statx(int at, const char *path, int flags, unsigned mask, struct statx *to) {
    const char *volatile unchecked = path; /* Rust passes NULL, to see whether the call exists */
    FLAKY(LOOKS, at, unchecked, REAL(statx)(at, path, flags, mask, to))
}

static int opened(int at, const char *path, int flags, int mode) {
    /* A path is walked one directory at a time, and at the full rate few walks would end. */
    int error = flags & O_DIRECTORY && dice(8) ? 0 : fate(flags & O_CREAT ? GROWS : LOOKS, at, path);
    return error ? errno = error, -1 : REAL(openat64)(at, path, flags, mode);
}

#define MODE_AFTER(flags) ({ va_list more; va_start(more, flags); int mode = va_arg(more, int); va_end(more); mode; })
int open64(const char *path, int flags, ...) { return opened(AT_FDCWD, path, flags, MODE_AFTER(flags)); }
int openat64(int at, const char *path, int flags, ...) { return opened(at, path, flags, MODE_AFTER(flags)); }
