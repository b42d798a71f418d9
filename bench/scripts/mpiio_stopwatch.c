/*
 * Preloaded by mpiio_paths.py ahead of all else, to time programs of any kind in one way.
 *
 * For each MPI file handle, a line is added to the file $STOPWATCH_LOG: the process, whether the
 * handle could write, and the times at which its open began and its close ended.
 *
 * If STOPWATCH_SYNC is set, such a handle is also synced before it is closed. Sheaf's close makes
 * a file durable and MPI's does not, and most programs never ask for that themselves.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <mpi.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

enum { MOST_HANDLES = 64 };

static struct handle {
    bool is_open;
    MPI_File file;
    bool writes;
    double opened;
} handles[MOST_HANDLES];

/* All ranks are on one machine, so they share this clock. */
static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static void fail(const char *reason) {
    fprintf(stderr, "mpiio_stopwatch: %s\n", reason);
    abort();
}

static struct handle *free_handle(void) {
    for (int index = 0; index < MOST_HANDLES; index++)
        if (!handles[index].is_open) return &handles[index];
    fail("too many files are open");
    return NULL;
}

static struct handle *find_handle(MPI_File file) {
    for (int index = 0; index < MOST_HANDLES; index++)
        if (handles[index].is_open && handles[index].file == file) return &handles[index];
    return NULL;
}

int MPI_File_open(MPI_Comm comm, const char *path, int mode, MPI_Info info, MPI_File *file) {
    __typeof__(MPI_File_open) *next = dlsym(RTLD_NEXT, __func__);
    double opened = now();
    int status = next(comm, path, mode, info, file);
    if (status != MPI_SUCCESS) return status;
    bool writes = !(mode & MPI_MODE_RDONLY);
    *free_handle() = (struct handle){.is_open = true, .file = *file, .writes = writes, .opened = opened};
    return status;
}

int MPI_File_close(MPI_File *file) {
    __typeof__(MPI_File_close) *next = dlsym(RTLD_NEXT, __func__);
    struct handle *handle = find_handle(*file);
    if (!handle) return next(file);
    bool syncs = handle->writes && getenv("STOPWATCH_SYNC");
    if (syncs && MPI_File_sync(*file) != MPI_SUCCESS) fail("a sync failed");
    int status = next(file);
    double closed = now();
    /* Some programs ignore this status, and a failed close must not count as a fast one. */
    if (status != MPI_SUCCESS) fail("a close failed");
    handle->is_open = false;

    FILE *log = fopen(getenv("STOPWATCH_LOG"), "a");
    if (!log) fail("cannot open $STOPWATCH_LOG");
    fprintf(log, "%d %d %.6f %.6f\n", getpid(), handle->writes, handle->opened, closed);
    fclose(log);
    return status;
}
