/* What src/mpi/collectives.rs asks of MPI for an exchange, and for an agreement. */
#include "shim.h"

#include <stdlib.h>

/* Of the messages of an exchange, on the file's own communicator. */
enum { EXCHANGE_TAG = 2718 };

struct bytes {
    void *start;
    size_t length;
};

void shim_transpose(int comm, const uint64_t *mine, uint64_t *theirs) {
    PMPI_Alltoall(mine, 1, MPI_UINT64_T, theirs, 1, MPI_UINT64_T, MPI_Comm_f2c(comm));
}

void shim_swap(int comm, uint32_t to, struct bytes sent, uint32_t from, struct bytes received) {
    PMPI_Sendrecv(sent.start, sent.length, MPI_BYTE, sent.length ? (int)to : MPI_PROC_NULL,
                  EXCHANGE_TAG, received.start, received.length, MPI_BYTE,
                  received.length ? (int)from : MPI_PROC_NULL, EXCHANGE_TAG, MPI_Comm_f2c(comm),
                  MPI_STATUS_IGNORE);
}

int shim_copy_comm(int comm) {
    return MPI_Comm_c2f(private_copy(MPI_Comm_f2c(comm)));
}

void shim_free_comm(int handle) {
    MPI_Comm comm = MPI_Comm_f2c(handle);
    PMPI_Comm_free(&comm);
}

struct started_max {
    MPI_Request request;
    uint64_t value;
};

struct started_max *shim_start_max(int comm, uint64_t value) {
    struct started_max *started = allocate(sizeof *started);
    started->value = value;
    PMPI_Iallreduce(MPI_IN_PLACE, &started->value, 1, MPI_INT64_T, MPI_MAX, MPI_Comm_f2c(comm),
                    &started->request);
    return started;
}

/* Frees `started` if it has ended. */
bool shim_test_max(struct started_max *started, uint64_t *largest) {
    int has_ended;
    NATIVE(Test)(&started->request, &has_ended, MPI_STATUS_IGNORE);
    if (!has_ended) return false;
    *largest = started->value;
    free(started);
    return true;
}
