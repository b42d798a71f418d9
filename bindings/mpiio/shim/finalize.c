/* Learning of MPI_Finalize, in any language, after the libraries that close their files in it.
 *
 * MPI_Finalize first deletes the attributes of MPI_COMM_SELF, the last set first, and HDF5 closes
 * its files when its own is deleted. So this library sets its attribute as soon as MPI starts. */
#include "shim.h"

#include <pthread.h>
#include <sched.h>
#include <unistd.h>

_Atomic pid_t rank_process;

/* Each look costs a server a request, and thousands of ranks may be waiting. */
enum { FIRST_PAUSE_MICROSECONDS = 2000, LONGEST_PAUSE_MICROSECONDS = 512000 };

void pause_in_mpi(int *microseconds) {
    if (*microseconds < LONGEST_PAUSE_MICROSECONDS) *microseconds = *microseconds ? 2 * *microseconds : FIRST_PAUSE_MICROSECONDS;
    /* MPI must be kept going all the while: another rank may first need a message that this one
     * has buffered, and each call sends only a part of a large one. */
    for (double end = PMPI_Wtime() + *microseconds * 1e-6; PMPI_Wtime() < end; sched_yield())
        PMPI_Iprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &(int){0}, MPI_STATUS_IGNORE);
}

static int at_finalize(MPI_Comm comm __attribute__((unused)), int key __attribute__((unused)),
                       void *value __attribute__((unused)), void *state __attribute__((unused))) {
    finalize_files();
    print_summary();
    remove_replaced_at_exit();
    return MPI_SUCCESS;
}

static void before_init(const void *caller) {
    refuse_wrong_mpi(caller);
    /* MPI_Init may call PMPI_Init, which is this library's too. */
    static pthread_once_t once = PTHREAD_ONCE_INIT;
    pthread_once(&once, count_program);
}

static int after_init(int class) {
    static int key = MPI_KEYVAL_INVALID;
    if (class == MPI_SUCCESS && key == MPI_KEYVAL_INVALID) {
        PMPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, at_finalize, &key, NULL);
        PMPI_Comm_set_attr(MPI_COMM_SELF, key, NULL);
        is_rank = true;
        /* A rank's looks need the routes. A tool may look for a file within each call that reads those,
         * and that must still count as an early look, or it would wait for itself. */
        read_routes();
        rank_process = getpid();
        watch_for_error_exit();
        check_early_looks();
        enter_job();
        check_early_reads();
    }
    return class;
}

/* Each name is passed on as itself, so that a profiler that comes later still sees MPI start. */
#define INITIALIZERS(prefix)                                                                      \
    int prefix##_Init(int *count, char ***arguments) {                                            \
        before_init(__builtin_return_address(0));                                                 \
        return after_init(NEXT(prefix##_Init)(count, arguments));                                 \
    }                                                                                             \
    int prefix##_Init_thread(int *count, char ***arguments, int wanted, int *given) {             \
        before_init(__builtin_return_address(0));                                                 \
        return after_init(NEXT(prefix##_Init_thread)(count, arguments, wanted, given));           \
    }

INITIALIZERS(MPI)
INITIALIZERS(PMPI)
