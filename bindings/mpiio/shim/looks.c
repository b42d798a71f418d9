/* What a rank finds at one of Sheaf's paths without MPI-IO.
 *
 * It must not miss a stored file, nor a path that a dead job has deleted. It must not take a signpost for
 * the file, nor read what MPI_File_open would refuse it. src/looks.rs decides all that.
 *
 * This runs in every open and stat, in a program's allocator and its signal handlers too. So a call that has
 * found an ordinary file allocates nothing. The other such calls are in local_files.c and netcdf.c. */
#include "shim.h"

#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

/* As in crates/fs/src/signpost.rs. */
static const char SIGNPOST_HEADING[] = "Sheaf keeps this file.";
enum { SIGNPOST_UNIT = 509, LONGEST_SIGNPOST = 16 << 10 };

static _Thread_local bool is_asking;
static _Thread_local struct answer answer;

/* While MPI itself opens a file on this thread. */
static _Thread_local struct {
    enum { NO_OPEN, JUDGED, TRUSTED } kind;
    bool may_restart, is_refused;
} native;

static bool is_watched(const char *path, const void *caller) {
    if (is_asking || !path || !path[0] || sheaf_name(path)) return false;
    if (!getenv("SHEAF_FILES") && !getenv("SHEAF_PATHS") && !getenv("SHEAF_STORE")) return false;
    /* A forked child has none of the threads that ask the store. */
    if (rank_process && rank_process != getpid()) return false;
    bool is_of_kernel = strncmp(path, "/sys/", 5) == 0 || strncmp(path, "/proc/", 6) == 0;
    return (!is_of_kernel || strncmp(path, "/proc/self/fd/", 14) == 0) && !is_own_call(caller);
}

/* A path that leads to the same from any directory. It lasts until the thread's next look. */
static const char *whole_path(int dir, const char *path) {
    static _Thread_local char whole[4096 + 32];
    if (dir == AT_FDCWD || path[0] == '/') return path;
    snprintf(whole, sizeof whole, "/proc/self/fd/%d/%s", dir, path);
    return whole;
}

/* A copy of a signpost or a flat file is read-only too. */
static bool is_read_only(mode_t mode) {
    return S_ISREG(mode) && !(mode & (S_IWUSR | S_IWGRP | S_IWOTH));
}

static bool may_be_signpost(mode_t mode, off_t size) {
    return S_ISREG(mode) && size > 0 && size <= LONGEST_SIGNPOST && (is_read_only(mode) || size % SIGNPOST_UNIT == 0);
}

/* A descriptor of a file of this size, which can be neither read nor written. */
static int open_unreadable(uint64_t size) {
    char link[32];
    int in_memory = memfd_create("sheaf", MFD_CLOEXEC), named = -1;
    snprintf(link, sizeof link, "/proc/self/fd/%d", in_memory);
    struct rlimit most;
    /* Beyond that limit the system would end the process. */
    if (getrlimit(RLIMIT_FSIZE, &most) == 0 && size > most.rlim_cur) size = most.rlim_cur;
    if (in_memory >= 0 && NEXT(ftruncate)(in_memory, size) == 0) named = NEXT(open)(link, O_PATH | O_CLOEXEC);
    if (in_memory >= 0) close(in_memory);
    /* A container may have no /proc. */
    return named >= 0 ? named : NEXT(open)("/dev/null", O_PATH | O_CLOEXEC);
}

/* Asks about a path at which a call has found nothing. */
static enum outcome look_for_missing(const char *path, bool is_creating) {
    answer.outcome = AS_FOUND;
    if (native.kind != NO_OPEN || (!getenv("SHEAF_FILES") && !getenv("SHEAF_PATHS"))) return AS_FOUND;
    is_asking = true;
    /* Until MPI_Init this may be `cp` or `rm`, which must see what is there. */
    if (rank_process) core_look_for_missing(path, known_job_name(), is_creating, &answer);
    else core_note_early_look(path);
    is_asking = false;
    errno = ENOENT;
    return answer.outcome;
}

bool is_gone_for_creation(const char *path, const void *caller) {
    return is_watched(path, caller) && look_for_missing(path, true) == ABSENT;
}

bool has_stand_in(int dir, const char **path, const void *caller) {
    if (errno != ENOENT || !is_watched(*path, caller)) return false;
    switch (look_for_missing(whole_path(dir, *path), false)) {
    case ELSEWHERE: *path = answer.path; return true;
    case UNREADABLE: *path = "/dev/null"; return true;
    default: return false;
    }
}

int follow_look(int dir, const char *path, const char *made_on, struct found *found, const void *caller) {
    bool is_stand_in = made_on != path;
    if (!is_stand_in) {
        bool is_like_signpost = may_be_signpost(found->mode, found->size);
        if (!is_like_signpost && !(is_read_only(found->mode) && getenv("SHEAF_FILES"))) return 0;
        if (!rank_process || native.kind != NO_OPEN || !is_watched(path, caller)) return 0;
        int error = errno;
        is_asking = true;
        core_look_at_found(whole_path(dir, path), known_job_name(), is_like_signpost, &answer);
        is_asking = false;
        errno = error;
    }
    if (answer.outcome == ABSENT) return errno = ENOENT, -1;
    if (answer.outcome == UNREADABLE) found->size = answer.size;
    if (answer.outcome == UNREADABLE && is_stand_in) found->mode = S_IFREG | S_IRUSR | S_IRGRP | S_IROTH;
    return 0;
}

int follow_access(int result, int dir, const char *path, int mode, const void *caller) {
    const char *other = path;
    if (result < 0) return has_stand_in(dir, &other, caller) ? NEXT(access)(other, mode) : result;
    if (!rank_process || !getenv("SHEAF_FILES") || !is_watched(path, caller)) return result;
    /* The job may have deleted the file. */
    struct stat status;
    if (NEXT(fstatat)(dir, path, &status, 0) != 0) return result;
    return follow_look(dir, path, path, &(struct found){status.st_mode, 0}, caller);
}

void note_removal(int dir, const char *path) {
    if (!rank_process || !getenv("SHEAF_FILES") || !is_watched(path, NULL)) return;
    is_asking = true;
    core_note_removal(whole_path(dir, path));
    is_asking = false;
}

void check_early_looks(void) {
    is_asking = true;
    if (core_check_early_looks() != 0) PMPI_Abort(MPI_COMM_WORLD, EXIT_FAILURE);
    is_asking = false;
}

/* An error is not absence, unless it shows that this user can keep nothing there. */
static bool may_exist(const char *path) {
    if (NEXT(access)(path, F_OK) == 0) return true;
    return errno != ENOENT && errno != ENOTDIR && errno != ENAMETOOLONG && errno != EACCES;
}

static bool may_have_attribute(int descriptor, const char *name) {
    return fgetxattr(descriptor, name, NULL, 0) >= 0 || (errno != ENODATA && errno != ENOTSUP && errno != EACCES);
}

static bool has_heading(int descriptor) {
    char start[sizeof SIGNPOST_HEADING - 1];
    ssize_t length = NEXT(pread)(descriptor, start, sizeof start, 0);
    return length < 0 || (length == sizeof start && memcmp(start, SIGNPOST_HEADING, sizeof start) == 0);
}

/* False if the file that has been opened as `given` is certainly none of Sheaf's business. */
static __attribute__((noinline)) bool may_be_sheafs(int descriptor, const char *given) {
    static const char notes[] = "sheaf-incomplete/.", checkpoints[] = ".sheaf", deleted[] = " (deleted)";
    struct stat status;
    if (fstat(descriptor, &status) != 0) return true;
    if (!S_ISREG(status.st_mode)) return false;
    if (may_be_signpost(status.st_mode, status.st_size) && has_heading(descriptor)) return true;
    if (!getenv("SHEAF_STORE") && !getenv("SHEAF_PATHS")) return false;
    /* A flat file's mark goes with it to any other name. */
    if (is_read_only(status.st_mode) && getenv("SHEAF_STORE") && may_have_attribute(descriptor, "user.sheaf")) return true;

    char link[32], path[4096 + sizeof notes];
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    ssize_t length = readlink(link, path, 4095);
    if (length <= 0 || path[0] != '/') length = snprintf(path, 4096, "%s%.4000s", given[0] == '/' ? "" : "./", given);
    path[length] = 0;
    /* A commit may have taken its name since the open. */
    size_t suffix = sizeof deleted - 1;
    if ((size_t)length > suffix && strcmp(path + length - suffix, deleted) == 0) path[length -= suffix] = 0;
    if (is_read_only(status.st_mode) && strstr(path, "/.sheaf/")) return true;

    memcpy(path + length, checkpoints, sizeof checkpoints);
    if (getenv("SHEAF_STORE") && may_exist(path)) return true;
    path[length] = 0;
    if (!getenv("SHEAF_PATHS")) return false;
    /* A version in doubt has a trail, which without attributes lies only in the directory. */
    if (may_have_attribute(descriptor, "user.sheaf.saved-as")) return true;
    char *name = strrchr(path, '/') + 1;
    if (errno == ENOTSUP) *name = 0;
    memmove(name + strlen(notes), name, strlen(name) + 1);
    memcpy(name, notes, strlen(notes));
    return may_exist(path);
}

/* The job's own closes are there for it to read, also for a rank that has had no part in them, and so has yet
 * to learn the job's name. */
static enum outcome judge(const char *path, int descriptor, int flags) {
    bool may_restart = native.kind == JUDGED ? native.may_restart : (flags & O_ACCMODE) != O_WRONLY;
    struct plain_open open = {descriptor, may_restart, (flags & O_ACCMODE) != O_RDONLY, known_job_name(), false};
    if (!open.job && may_call_mpi()) {
        core_judge_open(path, open, &answer);
        if (answer.outcome != UNREADABLE) return answer.outcome;
        open.job = job_name(MPI_COMM_SELF);
    }
    open.says_why = true;
    core_judge_open(path, open, &answer);
    return answer.outcome;
}

/* Gives what takes the place of an open's result, which is its `descriptor` if that may stay. If the open itself
 * were to fail, a model could take the file for missing, and start from nothing. */
static __attribute__((noinline)) int replacement_for(int descriptor, const char *path, int flags) {
    /* Until MPI_Init this may be `cp`, which must get what is there. */
    if (!rank_process) return descriptor < 0 ? core_note_early_look(path) : note_early_read(path), descriptor;
    enum outcome outcome = judge(path, descriptor, flags);
    if (outcome == AS_FOUND) return descriptor;
    if (outcome == ELSEWHERE) return answer.descriptor;
    /* MPI may hang if its open or a read fails on only some ranks. */
    if (native.kind == JUDGED) return native.is_refused = true, descriptor;
    if (outcome == ABSENT && !(flags & O_CREAT)) return errno = ENOENT, -1;
    return open_unreadable(answer.size);
}

/* As replacement_for, for an open of `path` in `dir` that may be of any file. */
static int guard(int descriptor, int dir, const char *path, int flags, const void *caller) {
    bool is_judged = !(flags & (O_TRUNC | O_PATH | O_DIRECTORY | O_EXCL)) && native.kind != TRUSTED;
    bool is_missing = descriptor < 0 && errno == ENOENT && !(flags & O_CREAT) && native.kind == NO_OPEN;
    is_judged &= descriptor >= 0 || (is_missing && (getenv("SHEAF_FILES") || getenv("SHEAF_PATHS")));
    bool is_outsiders = descriptor >= 0 && native.kind == NO_OPEN && may_be_outsiders(flags);
    if (!(is_judged || is_outsiders) || !is_watched(path, caller)) return descriptor;
    int error = errno, other = descriptor;
    is_asking = true;
    path = whole_path(dir, path);
    if (is_judged && (is_missing || may_be_sheafs(descriptor, path))) other = replacement_for(descriptor, path, flags);
    if (is_outsiders && other == descriptor && rank_process) note_outsider(descriptor, path);
    is_asking = false;
    if (other >= 0 || other == descriptor) errno = error;
    return other;
}

/* Puts the `other` file in the place of an open `descriptor`. */
static bool replace(int descriptor, int other) {
    if (other < 0) return false;
    bool is_done = dup3(other, descriptor, fcntl(descriptor, F_GETFD) & FD_CLOEXEC ? O_CLOEXEC : 0) >= 0;
    close(other);
    return is_done;
}

int follow_plain_open(int descriptor, int dir, const char *path, int flags, const void *caller) {
    int other = guard(descriptor, dir, path, flags, caller);
    if (other == descriptor) return descriptor;
    if (descriptor < 0) return fcntl(other, F_SETFD, flags & O_CLOEXEC ? FD_CLOEXEC : 0), other;
    if (replace(descriptor, other)) return descriptor;
    int error = errno;
    return close(descriptor), errno = error, -1;
}

int open_before_creating(int dir, const char *path, int flags, const void *caller) {
    if ((flags & (O_ACCMODE | O_CREAT | O_TRUNC | O_EXCL)) != (O_RDWR | O_CREAT) || !is_watched(path, caller)) return -1;
    int error = errno, descriptor = -1;
    if (NEXT(faccessat)(dir, path, F_OK, 0) != 0) descriptor = follow_plain_open(-1, dir, path, flags & ~O_CREAT, caller);
    errno = error;
    return descriptor;
}

static int flags_of(const char *mode) {
    int access = strchr(mode, '+') ? O_RDWR : mode[0] == 'r' ? O_RDONLY : O_WRONLY;
    int creation = mode[0] == 'r' ? 0 : O_CREAT | (mode[0] == 'w' ? O_TRUNC : O_APPEND);
    return access | creation | (strchr(mode, 'x') ? O_EXCL : 0);
}

/* A stream on the `other` file, whose descriptor need not suit the `mode`. */
static FILE *stream_on(int other, FILE *stream, const char *mode) {
    int error = errno;
    if (!stream && other >= 0 && !(stream = NEXT(fopen64)("/dev/null", mode))) return close(other), NULL;
    if (!stream || replace(fileno(stream), other)) return stream;
    return fclose(stream), errno = error, NULL;
}

FILE *open_stream_before_creating(const char *path, const char *mode, const void *caller) {
    return stream_on(open_before_creating(AT_FDCWD, path, flags_of(mode), caller), NULL, mode);
}

FILE *guard_stream(FILE *stream, const char *path, const char *mode, const void *caller) {
    int descriptor = stream ? fileno(stream) : -1;
    int other = guard(descriptor, AT_FDCWD, path, flags_of(mode), caller);
    return other == descriptor ? stream : stream_on(other, stream, mode);
}

int open_natively(MPI_Comm comm, const char *path, int mode, MPI_Info info, MPI_File *handle, bool is_judged) {
    /* Taking such an open back would delete the file. */
    is_judged &= !(mode & MPI_MODE_DELETE_ON_CLOSE);
    native = (__typeof__(native)){is_judged ? JUDGED : TRUSTED, !(mode & (MPI_MODE_CREATE | MPI_MODE_WRONLY)), false};
    int code = NATIVE_FILE(open, (comm, path, mode, info, handle));
    native.kind = NO_OPEN;
    if (!is_judged) return code;
    int is_refused = native.is_refused;
    PMPI_Allreduce(MPI_IN_PLACE, &is_refused, 1, MPI_INT, MPI_LOR, comm);
    if (!is_refused || code != MPI_SUCCESS) return code;
    NATIVE_FILE(close, (handle));
    return REFUSED_BY_JUDGE;
}

void check_early_reads(void) {
    is_asking = true;
    for (char path[4096]; take_early_read(path);) {
        int descriptor = NEXT(open)(path, O_PATH | O_CLOEXEC);
        if (descriptor < 0 && errno == ENOENT) continue;
        enum outcome outcome = descriptor < 0 ? UNREADABLE : judge(path, descriptor, O_RDONLY);
        close(descriptor);
        if (outcome == AS_FOUND) continue;
        fprintf(stderr, "sheaf: ending the job, since it has opened %s before MPI_Init, and may have read wrong bytes\n", path);
        PMPI_Abort(MPI_COMM_WORLD, EXIT_FAILURE);
    }
    is_asking = false;
}

#define ACCESS(function, dir, parameters, arguments)                                               \
    int asked_##function parameters __asm__(#function);                                            \
    int asked_##function parameters {                                                              \
        return follow_access(NEXT(function) arguments, dir, path, mode, __builtin_return_address(0)); \
    }

ACCESS(faccessat, dir, (int dir, const char *path, int mode, int flags), (dir, path, mode, flags))
ACCESS(euidaccess, AT_FDCWD, (const char *path, int mode), (path, mode))
ACCESS(eaccess, AT_FDCWD, (const char *path, int mode), (path, mode))

#define LOOK_AT(function, dir, member, parameters, arguments)                                      \
    int function parameters;                                                                       \
    int asked_##function parameters __asm__(#function);                                            \
    int asked_##function parameters {                                                              \
        return LOOK(function, dir, member, arguments);                                             \
    }

/* A program that was built for glibc before 2.33 calls the functions that take a version. */
#define LOOK_AT_SIZED(suffix)                                                                      \
    LOOK_AT(fstatat##suffix, dir, st_, (int dir, const char *path, struct stat##suffix *status, int flags), \
            (dir, path, status, flags))                                                            \
    LOOK_AT(__fxstatat##suffix, dir, st_, (int version, int dir, const char *path, struct stat##suffix *status, int flags), \
            (version, dir, path, status, flags))                                                   \
    LOOK_AT(__lxstat##suffix, AT_FDCWD, st_, (int version, const char *path, struct stat##suffix *status), \
            (version, path, status))

LOOK_AT_SIZED()
LOOK_AT_SIZED(64)
LOOK_AT(statx, dir, stx_, (int dir, const char *path, int flags, unsigned mask, struct statx *status),
        (dir, path, flags, mask, status))

#define OPEN_AT(function)                                                                          \
    int asked_##function(int dir, const char *path, int flags, ...) __asm__(#function);            \
    int asked_##function(int dir, const char *path, int flags, ...) {                              \
        va_list rest;                                                                              \
        va_start(rest, flags);                                                                     \
        int mode = va_arg(rest, int);                                                              \
        va_end(rest);                                                                              \
        int descriptor = open_before_creating(dir, path, flags, __builtin_return_address(0));      \
        if (descriptor >= 0) return descriptor;                                                    \
        descriptor = NEXT(function)(dir, path, flags, mode);                                       \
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

/* A reopening that fails closes the stream, so a missing file must be looked for first. Without a path,
 * it keeps the file that has been judged already. */
#define REOPEN(function)                                                                           \
    FILE *asked_##function(const char *path, const char *mode, FILE *stream) __asm__(#function);   \
    FILE *asked_##function(const char *path, const char *mode, FILE *stream) {                     \
        const void *caller = __builtin_return_address(0);                                          \
        int other = -1;                                                                            \
        if (mode[0] == 'r' && is_watched(path, caller) && NEXT(access)(path, F_OK) != 0)           \
            other = guard(-1, AT_FDCWD, path, flags_of(mode), caller);                             \
        stream = NEXT(function)(other < 0 ? path : "/dev/null", mode, stream);                     \
        if (!stream) return other < 0 ? NULL : (close(other), NULL);                               \
        return other < 0 ? guard_stream(stream, path, mode, caller) : stream_on(other, stream, mode); \
    }

REOPEN(freopen)
REOPEN(freopen64)
