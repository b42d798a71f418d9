/* Preloaded, this makes every file system one that refuses. With NO_LINKS set it has no hard links.
 * For as long as the path in OVER_QUOTA_WHILE exists, nothing new can be made on it. With
 * QUOTA_AT_SYNC set, writes succeed, and the sync of a large file fails after so many seconds.
 * Opening a file whose name is in HUNG_NAME blocks for as long as the path in HUNG_WHILE exists.
 * With STALE_RENAMES set, so many renames onto the file "f" fail with ESTALE.
 * A rename onto the name in LAST_RENAME is the last thing that the process does.
 * With FIRST_SYNC_LOSES_WRITES set, the first sync of a large file drops all of it, and fails.
 *
 * The kernel is also one without openat2, which has no function in the C library to replace. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <signal.h>
#include <stdarg.h>
#include <stddef.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

__attribute__((constructor)) static void forbid_openat2(void) {
    struct sock_filter steps[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_openat2, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | ENOSYS),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    struct sock_fprog filter = {sizeof steps / sizeof *steps, steps};
    /* Root needs no such promise, and the promise would keep fusermount from working. */
    if (prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter) == 0) return;
    prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    if (prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter) != 0) abort();
}

static int is_in_store(int dir, const char *name) {
    char link[32], path[PATH_MAX] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", dir);
    if (readlink(link, path, sizeof path - 2) > 0) strcat(path, "/");
    return strstr(name[0] == '/' ? name : path, "/store/") != NULL;
}

static int is_over_quota(int dir, const char *name) {
    const char *cause = getenv("OVER_QUOTA_WHILE");
    return cause && is_in_store(dir, name) && access(cause, F_OK) == 0 &&
           faccessat(dir, name, F_OK, 0) != 0;
}

static int fail(int error) {
    errno = error;
    return -1;
}

static int open_with(int dir, const char *name, int flags, va_list rest) {
    int mode = flags & O_CREAT ? va_arg(rest, int) : 0;
    const char *hung = getenv("HUNG_NAME");
    while (hung && strcmp(name, hung) == 0 && access(getenv("HUNG_WHILE"), F_OK) == 0) usleep(10000);
    if (flags & O_CREAT && is_over_quota(dir, name)) return fail(EDQUOT);
    return syscall(SYS_openat, dir, name, flags, mode);
}

int openat64(int dir, const char *name, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int result = open_with(dir, name, flags, rest);
    va_end(rest);
    return result;
}

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int result = open_with(AT_FDCWD, path, flags, rest);
    va_end(rest);
    return result;
}

int mkdirat(int dir, const char *name, mode_t mode) {
    return is_over_quota(dir, name) ? fail(EDQUOT) : syscall(SYS_mkdirat, dir, name, mode);
}

int mkdir(const char *path, mode_t mode) {
    return mkdirat(AT_FDCWD, path, mode);
}

int linkat(int from_dir, const char *from, int to_dir, const char *to, int flags) {
    return getenv("NO_LINKS") ? fail(EPERM) : syscall(SYS_linkat, from_dir, from, to_dir, to, flags);
}

int renameat2(int from_dir, const char *from, int to_dir, const char *to, unsigned flags) {
    static _Atomic int tries;
    const char *stale = getenv("STALE_RENAMES");
    if (stale && strcmp(to, "f") == 0 && tries++ < atoi(stale)) return fail(ESTALE);
    int result = syscall(SYS_renameat2, from_dir, from, to_dir, to, flags);
    const char *last = getenv("LAST_RENAME");
    if (result == 0 && last && strcmp(to, last) == 0) raise(SIGKILL);
    return result;
}

int renameat(int from_dir, const char *from, int to_dir, const char *to) {
    return renameat2(from_dir, from, to_dir, to, 0);
}

/* No other sync succeeds before the loss, so none has promised what is lost. */
static int sync_or_lose(int file, off_t size) {
    static pthread_mutex_t turn = PTHREAD_MUTEX_INITIALIZER;
    static int syncs;
    pthread_mutex_lock(&turn);
    int is_first = syncs++ == 0;
    if (is_first && fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, size) == 0)
        fputs("writes were lost\n", stderr);
    pthread_mutex_unlock(&turn);
    return is_first ? fail(EIO) : syscall(SYS_fsync, file);
}

int fsync(int file) {
    const char *delay = getenv("QUOTA_AT_SYNC");
    struct stat found;
    int is_large = fstat(file, &found) == 0 && S_ISREG(found.st_mode) && found.st_blocks > 1024;
    if (is_large && getenv("FIRST_SYNC_LOSES_WRITES")) return sync_or_lose(file, found.st_size);
    if (!delay || !is_large || !is_in_store(file, "")) return syscall(SYS_fsync, file);
    sleep(atoi(delay));
    return fail(EDQUOT);
}
