/* Opening, closing and deleting, and the list of the files that are open. */
#include "shim.h"

#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

_Thread_local enum creation next_creation;

/* The oldest first, so that ranks list the files that they share in the same order. */
static struct file *files;
static pthread_rwlock_t files_lock = PTHREAD_RWLOCK_INITIALIZER;

const char *sheaf_name(const char *path) {
    return path && strncmp(path, SHEAF_PREFIX, PREFIX_LENGTH) == 0 ? path + PREFIX_LENGTH : NULL;
}

bool is_taken_over(const char *path) {
    return sheaf_name(path);
}

/* The list's pointer to the file with this handle, or else the null pointer at the list's end. The
 * caller holds the lock. */
static struct file **link_to(MPI_File handle) {
    struct file **link = &files;
    while (*link && (*link)->handle != handle) link = &(*link)->next;
    return link;
}

static struct file *find_open_or_finalized(MPI_File handle) {
    pthread_rwlock_rdlock(&files_lock);
    struct file *file = *link_to(handle);
    pthread_rwlock_unlock(&files_lock);
    return file;
}

struct file *find_file(MPI_File handle) {
    struct file *file = find_open_or_finalized(handle);
    return file && file->core ? file : NULL;
}

static void set_link(MPI_File handle, struct file *const *to) {
    pthread_rwlock_wrlock(&files_lock);
    *link_to(handle) = *to;
    pthread_rwlock_unlock(&files_lock);
}

/* Opens a stand-in (see shim.h), which has the default error handler for files. Gives MPI_FILE_NULL
 * if it cannot be made. */
static MPI_File open_stand_in(void) {
    const char *folder = getenv("TMPDIR");
    char path[4096];
    snprintf(path, sizeof path, "%s/sheaf-XXXXXX", folder && *folder ? folder : "/tmp");
    MPI_File handle = MPI_FILE_NULL;
    int descriptor = mkstemp(path);
    if (descriptor < 0) {
        fprintf(stderr, "sheaf: cannot make %s: %m; see TMPDIR\n", path);
        return handle;
    }
    NATIVE(File_open)(MPI_COMM_SELF, path, MPI_MODE_RDONLY, MPI_INFO_NULL, &handle);
#ifdef MPICH
    /* MPICH 4.0 takes no reference to the error handler that a file inherits, yet drops one at the
     * close. Getting the handler takes the missing reference. */
    MPI_Errhandler referenced;
    if (handle != MPI_FILE_NULL) PMPI_File_get_errhandler(handle, &referenced);
#endif
    close(descriptor);
    unlink(path);
    return handle;
}

static int conclude_and_close(MPI_File stand_in, int class) {
    class = conclude(stand_in, class);
    if (stand_in != MPI_FILE_NULL) NATIVE(File_close)(&stand_in);
    return class;
}

static struct mode read_mode(int bits) {
    int access = bits & (MPI_MODE_RDONLY | MPI_MODE_WRONLY | MPI_MODE_RDWR);
    bool is_valid = access == MPI_MODE_WRONLY || access == MPI_MODE_RDWR ||
                    (access == MPI_MODE_RDONLY && !(bits & (MPI_MODE_CREATE | MPI_MODE_EXCL)));
    return (struct mode){
        .is_valid = is_valid && !(access == MPI_MODE_RDWR && bits & MPI_MODE_SEQUENTIAL),
        .reads = access != MPI_MODE_WRONLY,
        .writes = access != MPI_MODE_RDONLY,
        .create = bits & MPI_MODE_CREATE,
        .exclusive = (bits & MPI_MODE_CREATE && bits & MPI_MODE_EXCL) || next_creation == NEW,
        .truncate = next_creation == EMPTIED,
        .append = bits & MPI_MODE_APPEND,
        .delete_on_close = bits & MPI_MODE_DELETE_ON_CLOSE,
        .sequential = bits & MPI_MODE_SEQUENTIAL,
    };
}

static bool on_all_ranks(MPI_Comm comm, int holds) {
    PMPI_Allreduce(MPI_IN_PLACE, &holds, 1, MPI_INT, MPI_LAND, comm);
    return holds;
}

/* Fills in a file that has its communicator and its stand-in. */
static int open_core(struct file *file, const char *path) {
    int rank, size, threads;
    PMPI_Comm_rank(file->comm, &rank);
    PMPI_Comm_size(file->comm, &size);
    PMPI_Query_thread(&threads);
    file->has_collective_barriers = on_all_ranks(file->comm, threads != MPI_THREAD_MULTIPLE);
    struct comm comm = {MPI_Comm_c2f(file->comm), rank, size, false};
    struct mode mode = read_mode(file->mode);
    mode.has_collective_barriers = file->has_collective_barriers;
    mode.job = job_name(file->comm);
    return mpi_class(core_open(comm, sheaf_name(path), mode, &file->core));
}

static bool is_intracommunicator(MPI_Comm comm) {
    int is_inter = comm == MPI_COMM_NULL;
    if (!is_inter) PMPI_Comm_test_inter(comm, &is_inter);
    return !is_inter;
}

EXPORT(File_open, (MPI_Comm comm, const char *path, int mode, MPI_Info info, MPI_File *handle)) {
    if (!is_taken_over(path)) return NATIVE(File_open)(comm, path, mode, info, handle);
    *handle = MPI_FILE_NULL;
    struct file opened = {.mode = mode, .elementary = MPI_BYTE, .tile = MPI_BYTE};
    opened.representation = "native";
    opened.handle = open_stand_in();
    if (!is_intracommunicator(comm)) return conclude_and_close(opened.handle, MPI_ERR_COMM);

    PMPI_Comm_dup(comm, &opened.comm);
    PMPI_Comm_set_errhandler(opened.comm, MPI_ERRORS_ARE_FATAL);
    struct file *file = malloc(sizeof *file);
    bool is_ready = on_all_ranks(opened.comm, file && opened.handle != MPI_FILE_NULL);
    int class = is_ready ? open_core(&opened, path) : MPI_ERR_IO;
    if (class != MPI_SUCCESS) {
        free(file);
        PMPI_Comm_free(&opened.comm);
        return conclude_and_close(opened.handle, class);
    }
    *file = opened;
    take_hints(file, info);
    set_link(file->handle, &file);
    *handle = file->handle;
    return MPI_SUCCESS;
}

static void free_handles(struct file *file) {
    complete_requests();
    PMPI_Comm_free(&file->comm);
    drop_type(file->elementary);
    drop_type(file->tile);
}

static int close_open_file(struct file *file) {
    int class = conclude_and_close(file->handle, mpi_class(core_close(file->core)));
    free_handles(file);
    return class;
}

EXPORT(File_close, (MPI_File *handle)) {
    struct file *file = handle ? find_open_or_finalized(*handle) : NULL;
    if (!file) return NATIVE(File_close)(handle);
    set_link(file->handle, &file->next);
    /* An exit handler may come after MPI_Finalize, when any call to MPI would abort. */
    int class = file->core ? close_open_file(file) : file->final_class;
    free(file);
    *handle = MPI_FILE_NULL;
    return class;
}

/* The open file with the lowest draft id. Closing is collective, and all ranks agree on this order
 * even if their threads opened the files in different ones. */
static struct file *next_to_finalize(void) {
    struct file *lowest = NULL;
    for (struct file *file = files; file; file = file->next)
        if (file->core && (!lowest || core_draft(file->core) < core_draft(lowest->core)))
            lowest = file;
    return lowest;
}

/* No other thread may be using MPI by now. The stand-ins are left to MPI, whose own I/O layer may
 * already have shut down. */
void finalize_files(void) {
    for (struct file *file; (file = next_to_finalize());) {
        file->final_class = mpi_class(core_finalize(file->core));
        file->core = NULL;
        free_handles(file);
    }
    core_finish();
}

EXPORT(File_delete, (const char *path, MPI_Info info)) {
    if (!is_taken_over(path)) return NATIVE(File_delete)(path, info);
    if (is_being_created(path)) return MPI_SUCCESS;
    int class = mpi_class(core_delete(sheaf_name(path)));
    return class == MPI_SUCCESS ? class : conclude_and_close(open_stand_in(), class);
}

/* MPI promises that one rank sees another's writes only after a sync. HDF5 makes do with a
 * barrier, as a POSIX file system lets it, so no write may still be pending after one. */
EXPORT(Barrier, (MPI_Comm comm)) {
    pthread_rwlock_rdlock(&files_lock);
    for (struct file *file = files; file && comm != MPI_COMM_NULL; file = file->next) {
        if (!file->core || file->mode & MPI_MODE_RDONLY) continue;
        int likeness;
        PMPI_Comm_compare(comm, file->comm, &likeness);
        core_before_barrier(file->core, file->has_collective_barriers && likeness != MPI_UNEQUAL);
    }
    pthread_rwlock_unlock(&files_lock);
    return NATIVE(Barrier)(comm);
}
