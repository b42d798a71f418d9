/* A model that asks the file system whether its restart exists must not miss a stored file, nor a path that
 * a dead job has deleted.
 *
 * Such a file is nearly always at its path, or its signpost is. So only a call that has found nothing
 * asks the store, and is then made again. The other such calls are in local_files.c and netcdf.c.
 *
 * Nor must a model that reads its restart without MPI-IO get what a dead job has half rewritten. */
#include "shim.h"

#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

/* The linker marks the ends of this library's code. */
extern const char __ehdr_start[] __attribute__((visibility("hidden")));
extern const char __etext[] __attribute__((visibility("hidden")));

static _Thread_local bool is_asking;

static bool is_own(const void *caller) {
    return (const char *)caller >= __ehdr_start && (const char *)caller < __etext;
}

bool has_stand_in(const char **path, const void *caller) {
    static _Thread_local char found[4096];
    if (errno != ENOENT || is_asking || is_own(caller) || !*path || sheaf_name(*path)) return false;
    if (!getenv("SHEAF_FILES") && !getenv("SHEAF_PATHS")) return false;
    is_asking = true;
    found[0] = 0;
    /* Until MPI_Init this may be `cp` or `rm`, which must see what is there. A forked child has none of
     * the threads that ask the store. */
    if (!rank_process) core_note_early_look(*path);
    else if (rank_process == getpid()) core_second_look(*path, known_job_name(), found);
    is_asking = false;
    errno = ENOENT;
    if (found[0]) *path = found;
    return found[0];
}

void check_early_looks(void) {
    is_asking = true;
    if (core_check_early_looks() != 0) PMPI_Abort(MPI_COMM_WORLD, EXIT_FAILURE);
    is_asking = false;
}

/* Stores the path of the file that `descriptor` is of, and gives its length, which is 0 if it has none. */
static size_t path_of(int descriptor, char path[4096]) {
    char link[32];
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    ssize_t length = readlink(link, path, 4095);
    if (length <= 0 || path[0] != '/') return 0;
    path[length] = 0;
    return length;
}

/* Whether Sheaf keeps anything beside the file that `descriptor` is of. This runs for each file that a program
 * reads, in its allocator and its signal handlers too, so it allocates nothing. */
static __attribute__((noinline)) bool has_sheaf_beside(int descriptor) {
    static const char notes[] = "sheaf-incomplete/.", checkpoints[] = ".sheaf";
    char path[4096 + sizeof notes];
    size_t length = path_of(descriptor, path);
    if (!length) return false;
    memcpy(path + length, checkpoints, sizeof checkpoints);
    if (getenv("SHEAF_STORE") && NEXT(access)(path, F_OK) == 0) return true;
    path[length] = 0;
    char *name = strrchr(path, '/') + 1;
    memmove(name + strlen(notes), name, strlen(name) + 1);
    memcpy(name, notes, strlen(notes));
    return getenv("SHEAF_PATHS") && NEXT(access)(path, F_OK) == 0;
}

/* Says why, if it is so. The job's own closes are there for it to read, also for a rank that has had no part
 * in them, and so has yet to learn the job's name. */
static bool is_mixed_by_another(const char *path) {
    uint64_t job = known_job_name();
    if (job) return may_be_mixed(path, job, true);
    return may_be_mixed(path, 0, false) && may_call_mpi() && may_be_mixed(path, job_name(MPI_COMM_SELF), true);
}

/* If the open itself failed, a model could take the file for missing, and start from nothing. */
static bool make_unreadable(const char *path, int descriptor) {
    int only_named = NEXT(open)(path, O_PATH | O_CLOEXEC);
    if (only_named < 0) return false;
    int flags = fcntl(descriptor, F_GETFD) & FD_CLOEXEC ? O_CLOEXEC : 0;
    bool is_done = dup3(only_named, descriptor, flags) >= 0;
    close(only_named);
    return is_done;
}

/* False if the open must fail. Without a `path`, the file goes by its real name. */
static __attribute__((noinline)) bool refuse_if_mixed(const char *path, int descriptor) {
    char real[4096];
    bool has_real = path_of(descriptor, real);
    if (!path && !has_real) return true;
    if (!path) path = real;
    /* Until MPI_Init this may be `cp`, which must get what is there. */
    if (!rank_process) return note_early_read(path), true;
    return !is_mixed_by_another(path) || make_unreadable(has_real ? real : path, descriptor);
}

static bool guard_plain_read(const char *path, int descriptor, bool is_missing, const void *caller) {
    if (is_asking || is_own(caller) || (!getenv("SHEAF_STORE") && !getenv("SHEAF_PATHS"))) return true;
    if (path && (strncmp(path, "/proc/", 6) == 0 || strncmp(path, "/sys/", 5) == 0)) return true;
    if (rank_process && rank_process != getpid()) return true;
    int error = errno;
    is_asking = true;
    bool may_stay_open = !(is_missing || has_sheaf_beside(descriptor)) || refuse_if_mixed(path, descriptor);
    is_asking = false;
    errno = error;
    return may_stay_open;
}

int follow_plain_open(int descriptor, int dir, const char *path, int flags, const void *caller) {
    if (!path || (descriptor < 0 && errno != ENOENT)) return descriptor;
    const char *asked = dir == AT_FDCWD || path[0] == '/' ? path : NULL;
    bool only_reads = !(flags & (O_WRONLY | O_RDWR | O_CREAT | O_TRUNC));
    bool is_missing = descriptor < 0 && asked && only_reads && has_stand_in(&path, caller);
    if (is_missing) descriptor = NEXT(open64)(path, flags & ~O_NOFOLLOW);
    bool may_read = descriptor >= 0 && !(flags & (O_WRONLY | O_TRUNC | O_PATH | O_DIRECTORY));
    if (!may_read || guard_plain_read(asked, descriptor, is_missing, caller)) return descriptor;
    return close(descriptor), errno = EBUSY, -1;
}

FILE *guard_stream(FILE *stream, const char *path, const char *mode, bool is_missing, const void *caller) {
    bool may_read = stream && (mode[0] == 'r' || (mode[0] == 'a' && strchr(mode, '+')));
    if (!may_read || guard_plain_read(path, fileno(stream), is_missing, caller)) return stream;
    return fclose(stream), errno = EBUSY, NULL;
}

void check_early_reads(void) {
    is_asking = true;
    for (char path[4096]; take_early_read(path);) {
        if (!is_mixed_by_another(path)) continue;
        fprintf(stderr, "sheaf: ending the job, since it has opened %s before MPI_Init\n", path);
        PMPI_Abort(MPI_COMM_WORLD, EXIT_FAILURE);
    }
    is_asking = false;
}

#define LOOK_AT(function, parameters, arguments)                                                   \
    int function parameters;                                                                       \
    int asked_##function parameters __asm__(#function);                                            \
    int asked_##function parameters {                                                              \
        int result = NEXT(function) arguments;                                                     \
        bool is_again = result < 0 && dir == AT_FDCWD && has_stand_in(&path, __builtin_return_address(0)); \
        return is_again ? NEXT(function) arguments : result;                                       \
    }

LOOK_AT(faccessat, (int dir, const char *path, int mode, int flags), (dir, path, mode, flags))
LOOK_AT(fstatat, (int dir, const char *path, struct stat *status, int flags), (dir, path, status, flags))
LOOK_AT(fstatat64, (int dir, const char *path, struct stat64 *status, int flags), (dir, path, status, flags))
LOOK_AT(statx, (int dir, const char *path, int flags, unsigned mask, struct statx *status),
        (dir, path, flags, mask, status))

#define OPEN_AT(function)                                                                          \
    int asked_##function(int dir, const char *path, int flags, ...) __asm__(#function);            \
    int asked_##function(int dir, const char *path, int flags, ...) {                              \
        va_list rest;                                                                              \
        va_start(rest, flags);                                                                     \
        int descriptor = NEXT(function)(dir, path, flags, va_arg(rest, int));                      \
        va_end(rest);                                                                              \
        return follow_plain_open(descriptor, dir, path, flags, __builtin_return_address(0));       \
    }

OPEN_AT(openat)
OPEN_AT(openat64)

/* Under _FORTIFY_SOURCE, these take the place of an open whose flags are not a constant. */
#define CHECKED_OPEN(function, dir, parameters, arguments)                                         \
    int function parameters;                                                                       \
    int asked_##function parameters __asm__(#function);                                            \
    int asked_##function parameters {                                                              \
        int descriptor = NEXT(function) arguments;                                                 \
        return follow_plain_open(descriptor, dir, path, flags, __builtin_return_address(0));       \
    }

CHECKED_OPEN(__open_2, AT_FDCWD, (const char *path, int flags), (path, flags))
CHECKED_OPEN(__open64_2, AT_FDCWD, (const char *path, int flags), (path, flags))
CHECKED_OPEN(__openat_2, dir, (int dir, const char *path, int flags), (dir, path, flags))
CHECKED_OPEN(__openat64_2, dir, (int dir, const char *path, int flags), (dir, path, flags))

#define REOPEN(function)                                                                           \
    FILE *asked_##function(const char *path, const char *mode, FILE *stream) __asm__(#function);   \
    FILE *asked_##function(const char *path, const char *mode, FILE *stream) {                     \
        stream = NEXT(function)(path, mode, stream);                                               \
        return guard_stream(stream, path, mode, false, __builtin_return_address(0));               \
    }

REOPEN(freopen)
REOPEN(freopen64)
