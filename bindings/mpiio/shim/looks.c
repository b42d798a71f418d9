/* A model that asks the file system whether its restart exists must not miss a stored file, nor a path that
 * a dead job has deleted.
 *
 * Such a file is nearly always at its path, or its signpost is. So only a call that has found nothing
 * asks the store, and is then made again. The other such calls are in local_files.c and netcdf.c. */
#include "shim.h"

#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

/* The linker marks the ends of this library's code. */
extern const char __ehdr_start[] __attribute__((visibility("hidden")));
extern const char __etext[] __attribute__((visibility("hidden")));

static _Thread_local bool is_asking;

bool has_stand_in(const char **path, const void *caller) {
    static _Thread_local char found[4096];
    bool is_own = (const char *)caller >= __ehdr_start && (const char *)caller < __etext;
    if (errno != ENOENT || is_asking || is_own || !*path || sheaf_name(*path)) return false;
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
