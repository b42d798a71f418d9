/* The places in which netCDF uses the local file system for a netCDF-4 file.
 *
 * To abort such a file in its first define mode, netCDF closes it and then removes its name. The
 * first would commit it, and the second would take the previous save. A later abort is only a close. */
#include "shim.h"

#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

/* Not nc_abort, which also passes classic files on to PnetCDF. */
static struct function netcdf_abort = {.name = "NC4_abort"};

/* The tally of the file that this thread has closed last, if that was such an abort. */
static _Thread_local uint64_t dropped;

/* netCDF syncs whenever it leaves define mode, and writes no values before. */
enum abort judge_netcdf_abort(const struct file *file) {
    bool may_be_new = file->may_be_hdf5 && file->mode & MPI_MODE_CREATE;
    bool is_aborted = may_be_new && is_within(&netcdf_abort);
    dropped = is_aborted && !file->has_tried_to_sync ? file->tally : 0;
    return !is_aborted ? NO_ABORT : file->has_tried_to_sync ? LATE_ABORT : EARLY_ABORT;
}

int remove(const char *path) {
    bool ends_abort = dropped && path && dropped == tally_of(path) && is_within(&netcdf_abort);
    if (ends_abort) return dropped = 0;
    if (NEXT(remove)(path) != 0) return -1;
    note_removal(AT_FDCWD, path);
    return 0;
}

/* MPI may look for files of its own while the store is asked. */
static _Thread_local bool is_looking;

/* After a call that has failed with errno: whether `path` is a stored file, and `is_asking` says that a library wants to know. */
static bool exists_for(bool is_asking(void), const char *path) {
    if (errno != ENOENT || is_looking || !(sheaf_name(path) || getenv("SHEAF_FILES"))) return false;
    is_looking = true;
    bool exists = is_asking() && is_in_store(path);
    is_looking = false;
    errno = ENOENT;
    return exists;
}

static bool is_netcdf_creating(void) {
    static struct function netcdf_create = {.name = "NC4_create"};
    return is_within(&netcdf_create);
}

/* For NC_NOCLOBBER, netCDF tries whether the path can be opened. `found` is the result of that. */
static FILE *as_in_store(FILE *found, const char *path, const char *mode, const void *caller) {
    if (!found && errno == ENOENT && getenv("SHEAF_FILES") && is_netcdf_creating() && is_gone_for_creation(path, caller))
        return NULL;
    found = guard_stream(found, path, mode, caller);
    return found || !exists_for(is_netcdf_creating, path) ? found : NEXT(fopen)("/dev/null", "r");
}

#define OPEN_STREAM(function)                                                                      \
    FILE *asked_##function(const char *path, const char *mode) __asm__(#function);                 \
    FILE *asked_##function(const char *path, const char *mode) {                                   \
        const void *caller = __builtin_return_address(0);                                          \
        FILE *stored = open_stream_before_creating(path, mode, caller);                            \
        return stored ?: as_in_store(NEXT(function)(path, mode), path, mode, caller);              \
    }

OPEN_STREAM(fopen)
OPEN_STREAM(fopen64)

static bool is_in_python_package(void *place) {
    Dl_info found;
    return dladdr(place, &found) && found.dli_fname && strstr(found.dli_fname, "/_netCDF4.");
}

bool may_call_mpi(void) {
    int has_ended, level, is_main;
    if (getpid() != rank_process || PMPI_Finalized(&has_ended) != MPI_SUCCESS || has_ended) return false;
    PMPI_Query_thread(&level);
    PMPI_Is_thread_main(&is_main);
    return is_main || level >= MPI_THREAD_SERIALIZED;
}

/* The program's own questions about `sheaf:NAME` are not answered, since it could do nothing else with that path. */
static bool is_python_appending(void) {
    extern int Py_IsInitialized(void) __attribute__((weak));
    return Py_IsInitialized && find_caller(__builtin_return_address(0), is_in_python_package) && may_call_mpi();
}

/* netCDF4 for Python takes the mode "a" for "w", and so empties the file, unless os.path.exists finds it.
 * A Python that was built for glibc before 2.33 calls the functions that take a version. */
#define STAT(function, Status, parameters, arguments)                                              \
    int function parameters;                                                                       \
    int asked_##function parameters __asm__(#function);                                            \
    int asked_##function parameters {                                                              \
        if (LOOK(function, AT_FDCWD, st_, arguments) == 0) return 0;                               \
        if (!exists_for(is_python_appending, path)) return -1;                                     \
        *status = (Status){.st_mode = S_IFREG};                                                    \
        return 0;                                                                                  \
    }

#define LOOK_SIZED(suffix)                                                                         \
    STAT(stat##suffix, struct stat##suffix, (const char *path, struct stat##suffix *status), (path, status)) \
    STAT(__xstat##suffix, struct stat##suffix, (int version, const char *path, struct stat##suffix *status), (version, path, status))

LOOK_SIZED()
LOOK_SIZED(64)
