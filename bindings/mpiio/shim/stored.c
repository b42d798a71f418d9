/* Opening and closing a file of the store. */
#include "shim.h"

#include <pthread.h>
#include <stdio.h>

static struct mode read_mode(int bits, enum clobber clobber) {
    int access = bits & (MPI_MODE_RDONLY | MPI_MODE_WRONLY | MPI_MODE_RDWR);
    bool is_valid = access == MPI_MODE_WRONLY || access == MPI_MODE_RDWR ||
                    (access == MPI_MODE_RDONLY && !(bits & (MPI_MODE_CREATE | MPI_MODE_EXCL)));
    return (struct mode){
        .is_valid = is_valid && !(access == MPI_MODE_RDWR && bits & MPI_MODE_SEQUENTIAL),
        .reads = access != MPI_MODE_WRONLY,
        .writes = access != MPI_MODE_RDONLY,
        .create = bits & MPI_MODE_CREATE || next_creation != AS_THE_MODE_SAYS,
        .exclusive = (bits & MPI_MODE_CREATE && bits & MPI_MODE_EXCL) || next_creation == NEW,
        .truncate = next_creation == EMPTIED || clobber != NO_CLOBBER,
        .append = bits & MPI_MODE_APPEND,
        .delete_on_close = bits & MPI_MODE_DELETE_ON_CLOSE,
        .sequential = bits & MPI_MODE_SEQUENTIAL,
    };
}

static bool on_all_ranks(MPI_Comm comm, int holds) {
    PMPI_Allreduce(MPI_IN_PLACE, &holds, 1, MPI_INT, MPI_LAND, comm);
    return holds;
}

/* MPICH has only 2,048 communicators, and aborts the job when it wants another. An open takes up to
 * three, and must leave some with which to report an error. */
static bool has_spare_communicators(void) {
#ifdef MPICH
    enum { WANTED = 8 };
    static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
    /* The program's own communicators keep their error handlers. */
    static MPI_Comm lenient = MPI_COMM_NULL;
    pthread_mutex_lock(&lock);
    if (lenient == MPI_COMM_NULL) {
        PMPI_Comm_split(MPI_COMM_SELF, 0, 0, &lenient);
        PMPI_Comm_set_errhandler(lenient, MPI_ERRORS_RETURN);
    }
    MPI_Comm spares[WANTED];
    int count = 0;
    while (count < WANTED && PMPI_Comm_dup(lenient, &spares[count]) == MPI_SUCCESS) count++;
    for (int i = 0; i < count; i++) PMPI_Comm_free(&spares[i]);
    pthread_mutex_unlock(&lock);
    return count == WANTED;
#else
    return true;
#endif
}

/* Fills in a file that has its communicator and its stand-in. HDF5 always gives MPI a copy of a communicator. */
static int open_core(struct file *file, const char *name, bool is_a_copy, enum clobber clobber) {
    int rank, size, threads;
    PMPI_Comm_rank(file->comm, &rank);
    PMPI_Comm_size(file->comm, &size);
    PMPI_Query_thread(&threads);
    file->has_collective_barriers = on_all_ranks(file->comm, threads != MPI_THREAD_MULTIPLE);
    struct comm comm = {MPI_Comm_c2f(file->comm), rank, size};
    struct mode mode = read_mode(file->mode, clobber);
    mode.job = file->job;
    mode.is_update = file->route.is_update;
    mode.is_pnetcdf = file->is_main_handle;
    mode.is_whole_job = on_all_ranks(file->comm, is_whole_job(file->comm));
    /* HDF5 may be behind a profiler, or be linked into a program that also opens files by itself. If such an
     * open is taken for HDF5's, that only costs time and room. */
    bool may_be_hdf5 = file->may_be_hdf5 || (file->mode & MPI_MODE_RDONLY && is_a_copy);
    bool is_hdf5s = may_be_hdf5 && !file->is_main_handle && find_caller(file->opener, contains_hdf5);
    mode.is_hdf5 = !on_all_ranks(file->comm, !is_hdf5s);
    file->shows_writes_at_once = mode.is_hdf5;
    return mpi_class(core_open(comm, name, mode, size == 1 ? file->common : NULL, &file->core));
}

int open_stored(struct file *file, MPI_Comm comm, const char *name, MPI_Info info,
                enum clobber clobber) {
    file->elementary = file->tile = MPI_BYTE;
    file->representation = "native";
    if (!on_all_ranks(comm, has_spare_communicators())) {
        if (file->ranks.rank == 0)
            fprintf(stderr, "sheaf: cannot open %s: MPI has no communicators left. Close some files\n", name);
        return fail_without_file(MPI_ERR_IO);
    }
    MPI_File stand_in = open_stand_in();
    file->comm = private_copy(comm);
    bool is_ready = on_all_ranks(file->comm, stand_in != MPI_FILE_NULL);
    bool is_a_copy = comm != MPI_COMM_WORLD && comm != MPI_COMM_SELF;
    int class = is_ready ? open_core(file, name, is_a_copy, clobber) : MPI_ERR_IO;
    if (class != MPI_SUCCESS) {
        PMPI_Comm_free(&file->comm);
        if (!is_ready || !is_answer_for_pnetcdf(class)) return conclude_and_close(stand_in, class);
        NATIVE_FILE(close, (&stand_in));
        return class;
    }
    file->handle = stand_in;
    take_hints(file, info);
    return MPI_SUCCESS;
}

static void free_handles(struct file *file, bool has_committed) {
    file->core = NULL;
    if (has_committed && file->ranks.rank == 0) count_file(file->tally, COMMITTED);
    complete_requests();
    PMPI_Comm_free(&file->comm);
    drop_type(file->elementary);
    drop_type(file->tile);
}

int close_stored(struct file *file, bool is_one_of_several) {
    bool has_committed = false;
    int outcome = file->is_aborted      ? core_abort(file->core)
                  : file->is_unfinished ? core_close_unfinished(file->core, file->passes_for_saved)
                                        : core_close(file->core, is_one_of_several, &has_committed);
    free_handles(file, has_committed);
    return conclude_and_close(file->handle, mpi_class(outcome));
}

/* Waits until the job's other opens of the file are closed, or have reached MPI_Finalize too. There
 * is no limit, since MPI_Finalize itself waits for their ranks. A barrier would be simpler, but would
 * hang in a job that has ranks without this library. */
static void await_other_opens(struct file *file) {
    for (int pause = 0; core_must_wait_to_end(file->core);) pause_in_mpi(&pause);
}

/* The stand-in is left to MPI, whose own I/O layer may already have shut down. */
int finalize_stored(struct file *file) {
    await_other_opens(file);
    bool has_committed = false;
    int class = mpi_class(core_finalize(file->core, &has_committed));
    free_handles(file, has_committed);
    return class;
}
