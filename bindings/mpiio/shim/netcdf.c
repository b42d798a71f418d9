/* The places in which netCDF uses the local file system for a netCDF-4 file.
 *
 * To abort such a file in its first define mode, netCDF closes it and then removes its name. The
 * first would commit it, and the second would take the previous save. A later abort is only a close. */
#include "shim.h"

#include <errno.h>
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
    if (!ends_abort) return NEXT(remove)(path);
    dropped = 0;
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

/* A flat file or a signpost stays at its path while the file is hidden from the job that has deleted it. */
static bool is_hidden_from_netcdf(const char *path) {
    if (is_looking || rank_process != getpid() || !getenv("SHEAF_FILES")) return false;
    is_looking = true;
    bool is_hidden = is_netcdf_creating() && is_missing_from_store(path);
    is_looking = false;
    return is_hidden;
}

/* For NC_NOCLOBBER, netCDF tries whether the path can be opened. `found` is the result of that. */
static FILE *as_in_store(FILE *found, const char *path, bool only_reads) {
    if (!found) return exists_for(is_netcdf_creating, path) ? NEXT(fopen)("/dev/null", "r") : NULL;
    if (!only_reads || !is_hidden_from_netcdf(path)) return found;
    fclose(found);
    errno = ENOENT;
    return NULL;
}

#define OPEN_STREAM(function)                                                                      \
    FILE *asked_##function(const char *path, const char *mode) __asm__(#function);                 \
    FILE *asked_##function(const char *path, const char *mode) {                                   \
        const char *asked = path;                                                                  \
        FILE *found = NEXT(function)(path, mode);                                                  \
        bool only_reads = mode[0] == 'r' && !strchr(mode, '+');                                    \
        bool is_missing = !found && only_reads && has_stand_in(&path, __builtin_return_address(0)); \
        if (is_missing) found = NEXT(function)(path, mode);                                        \
        if (found && !guard_stream(found, asked, mode, is_missing, __builtin_return_address(0)))   \
            return NULL;                                                                           \
        return as_in_store(found, asked, only_reads);                                              \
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
#define LOOK(function, Status, parameters, arguments)                                              \
    int function parameters;                                                                       \
    int asked_##function parameters __asm__(#function);                                            \
    int asked_##function parameters {                                                              \
        if (NEXT(function) arguments == 0) return 0;                                               \
        if (has_stand_in(&path, __builtin_return_address(0))) return NEXT(function) arguments;     \
        if (!exists_for(is_python_appending, path)) return -1;                                     \
        *status = (Status){.st_mode = S_IFREG};                                                    \
        return 0;                                                                                  \
    }

#define LOOK_SIZED(suffix)                                                                         \
    LOOK(stat##suffix, struct stat##suffix, (const char *path, struct stat##suffix *status), (path, status)) \
    LOOK(__xstat##suffix, struct stat##suffix, (int version, const char *path, struct stat##suffix *status), (version, path, status))

LOOK_SIZED()
LOOK_SIZED(64)
