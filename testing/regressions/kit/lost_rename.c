/* LD_PRELOAD, before a library that holds a rename: shows where ceph-fuse 16.2 would hang.
 * If a rename finds its source, and another process takes that away before it acts, ceph-fuse never answers a lookup of the
 * destination again. Such destinations are listed in LOST_DIR/lost, and later calls on them in LOST_DIR/hung. Both must exist. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

typedef const char *Path;
typedef char Line[8192];

static int open_list(Path name, int flags) {
    Line path;
    snprintf(path, sizeof path, "%s/%s", getenv("LOST_DIR"), name);
    return syscall(SYS_openat, AT_FDCWD, path, flags | O_CLOEXEC);
}

static void append(Path list, Line line) {
    int file = open_list(list, O_WRONLY | O_APPEND);
    syscall(SYS_write, file, line, strlen(line));
    close(file);
}

/* The whole path, between two ends of a line. */
static void describe(Line line, int dir, Path path) {
    char link[64] = "/proc/self/cwd", start[4096] = "";
    if (dir != AT_FDCWD) sprintf(link, "/proc/self/fd/%d", dir);
    if (*path != '/') syscall(SYS_readlinkat, AT_FDCWD, link, start, sizeof start - 1);
    snprintf(line, sizeof(Line), "\n%s%s%s\n", start, *path == '/' ? "" : "/", path);
}

static void look_up(int dir, Path path) {
    Line lost = "", line;
    int saved = errno, file = open_list("lost", O_RDONLY);
    if (path && syscall(SYS_read, file, lost, sizeof lost - 1) > 0) {
        describe(line, dir, path);
        if (strstr(lost, line)) append("hung", line);
    }
    close(file);
    errno = saved;
}

int renameat(int a, Path from, int b, Path to) {
    char status[256];
    look_up(a, from), look_up(b, to);
    int was_found = syscall(SYS_newfstatat, a, from, status, AT_SYMLINK_NOFOLLOW) == 0;
    int result = ((__typeof__(&renameat))dlsym(RTLD_NEXT, "renameat"))(a, from, b, to);
    if (result && errno == ENOENT && was_found) {
        Line line;
        describe(line, b, to);
        append("lost", line);
        errno = ENOENT;
    }
    return result;
}

int rename(Path from, Path to) { return renameat(AT_FDCWD, from, AT_FDCWD, to); }

/* The further arguments are numbers or pointers, and are passed on as they are. */
#define LOOKS_UP(call, first, second, dir, path)                                                   \
    long looks_up_##call(first a, second b, long c, long d, long e) __asm__(#call);                \
    long looks_up_##call(first a, second b, long c, long d, long e) {                              \
        look_up(dir, path);                                                                        \
        return ((__typeof__(&looks_up_##call))dlsym(RTLD_NEXT, #call))(a, b, c, d, e);             \
    }
#define AT(call) LOOKS_UP(call, int, Path, a, b)
#define PLAIN(call) LOOKS_UP(call, Path, long, AT_FDCWD, a)

AT(fstatat) AT(fstatat64) AT(statx) AT(openat) AT(openat64) AT(unlinkat) AT(readlinkat) AT(linkat)
PLAIN(stat) PLAIN(stat64) PLAIN(lstat) PLAIN(lstat64) PLAIN(open) PLAIN(open64) PLAIN(unlink) PLAIN(rmdir)
