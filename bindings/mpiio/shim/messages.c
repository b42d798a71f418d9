/* What src/mpi/collectives.rs asks of MPI for an exchange. */
#include "shim.h"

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
