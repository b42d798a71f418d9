/* Preloaded after the layer, this counts one rank's calls that change what is under TRAP_FOLDER.
 *
 * TRAP="RANK STEP ACTION". The actions are:
 *   kill, stop   just before that call the rank gets that signal
 *   fail, stale  the call does nothing, and gives EIO or ESTALE
 *   late         the call acts, and then gives ESTALE
 *   twice        the call is made twice, as when NFS sends a request again
 *   tidy         just before that call, the empty directories under TRAP_FOLDER are removed
 * The calls are listed in the file TRAP_LOG, each with its path and the process. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <ftw.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

enum fate { AS_USUAL, FAILS, ACTS_AND_FAILS, ACTS_TWICE };

static int remove_if_empty(const char *path, const struct stat *found, int kind, struct FTW *at) {
    if (kind == FTW_DP && at->level > 0) syscall(SYS_unlinkat, AT_FDCWD, path, AT_REMOVEDIR);
    return 0;
}

/* The call is on the descriptor, on the path, or on the path from the descriptor. An empty path is not counted. */
static enum fate reach(const char *call, int descriptor, const char *path) {
    static _Atomic int steps;
    char link[32], target[4096] = {0}, action[8];
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (descriptor >= 0) {
        long length = readlink(link, target, sizeof target - 1);
        if (length < 0 || (path && !*path)) return 0;
        if (path) snprintf(target + length, sizeof target - length, "/%s", path);
        path = target;
    }
    const char *own = getenv(getenv("PMI_RANK") ? "PMI_RANK" : "OMPI_COMM_WORLD_RANK");
    const char *folder = getenv("TRAP_FOLDER");
    int rank, step;
    if (sscanf(getenv("TRAP"), "%d %d %7s", &rank, &step, action) != 3 ||
        strncmp(path, folder, strlen(folder)) != 0)
        return 0;
    if (rank != atoi(own)) return 0;
    /* The last rank to exit removes the replaced version. That must be this one, or its steps would vary. */
    int is_meeting = strcmp(call, "symlinkat") == 0 && strstr(path, ".close-2-0.replaced");
    while (is_meeting && syscall(SYS_readlinkat, AT_FDCWD, path, link, sizeof link) < 0) usleep(1000);
    FILE *log = fopen(getenv("TRAP_LOG"), "a");
    fprintf(log, "%s %s %d\n", call, path, getpid());
    fclose(log);
    if (steps++ != step) return 0;
    if (strcmp(action, "fail") == 0) return errno = EIO, FAILS;
    if (strcmp(action, "stale") == 0) return errno = ESTALE, FAILS;
    if (strcmp(action, "late") == 0) return ACTS_AND_FAILS;
    if (strcmp(action, "twice") == 0) return ACTS_TWICE;
    if (strcmp(action, "tidy") == 0) nftw(folder, remove_if_empty, 8, FTW_DEPTH | FTW_PHYS);
    else raise(strcmp(action, "stop") == 0 ? SIGSTOP : SIGKILL);
    return AS_USUAL;
}

#define TRAP(Result, call, parameters, arguments, descriptor, path)                                \
    Result trapped_##call parameters __asm__(#call);                                               \
    Result trapped_##call parameters {                                                             \
        __typeof__(trapped_##call) *next = dlsym(RTLD_NEXT, #call);                                \
        enum fate fate = reach(#call, descriptor, path);                                           \
        if (fate == ACTS_AND_FAILS || fate == ACTS_TWICE) next arguments;                          \
        if (fate == ACTS_AND_FAILS) errno = ESTALE;                                                \
        return fate == FAILS || fate == ACTS_AND_FAILS ? -1 : next arguments;                      \
    }
typedef const char *Path;

TRAP(int, open64, (Path path, int flags, int mode), (path, flags, mode), -1, flags & O_CREAT ? path : "")
TRAP(int, open, (Path path, int flags, int mode), (path, flags, mode), -1, flags & O_CREAT ? path : "")
TRAP(int, mkdir, (Path path, int mode), (path, mode), -1, path)
TRAP(int, rmdir, (Path path), (path), -1, path)
TRAP(int, unlink, (Path path), (path), -1, path)
TRAP(int, unlinkat, (int dir, Path name, int flags), (dir, name, flags), dir, name)
TRAP(int, symlink, (Path text, Path path), (text, path), -1, path)
TRAP(int, symlinkat, (Path text, int dir, Path name), (text, dir, name), dir, name)
TRAP(int, openat, (int dir, Path name, int flags, int mode), (dir, name, flags, mode), dir,
     flags & O_CREAT ? name : "")
TRAP(int, linkat, (int a, Path from, int b, Path to, int flags), (a, from, b, to, flags), b, to)
TRAP(int, renameat, (int a, Path from, int b, Path to), (a, from, b, to), b, to)
TRAP(int, mkdirat, (int dir, Path name, int mode), (dir, name, mode), dir, name)
TRAP(int, openat64, (int dir, Path name, int flags, int mode), (dir, name, flags, mode), dir,
     flags & O_CREAT ? name : "")
TRAP(int, fsetxattr, (int file, Path name, void *value, long size, int flags),
     (file, name, value, size, flags), file, NULL)
TRAP(int, rename, (Path from, Path to), (from, to), -1, to)
TRAP(int, truncate, (Path path, long size), (path, size), -1, path)
TRAP(int, truncate64, (Path path, long size), (path, size), -1, path)
TRAP(int, ftruncate64, (int file, long size), (file, size), file, NULL)
TRAP(int, ftruncate, (int file, long size), (file, size), file, NULL)
TRAP(int, fchmod, (int file, int mode), (file, mode), file, NULL)
TRAP(int, fsync, (int file), (file), file, NULL)
TRAP(long, write, (int file, void *bytes, long size), (file, bytes, size), file, NULL)
TRAP(long, pwrite, (int file, void *bytes, long size, long at), (file, bytes, size, at), file, NULL)
TRAP(long, pwritev, (int file, void *parts, int count, long at), (file, parts, count, at), file, NULL)
TRAP(long, pwrite64, (int file, void *bytes, long size, long at), (file, bytes, size, at), file, NULL)
TRAP(long, copy_file_range, (int from, long *at, int to, long *place, long size, int flags),
     (from, at, to, place, size, flags), to, NULL)
