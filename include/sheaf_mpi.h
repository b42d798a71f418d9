/* Joining Sheaf on an MPI communicator. It is all in this header, so libsheaf needs no MPI. */
#ifndef SHEAF_MPI_H
#define SHEAF_MPI_H

#include <mpi.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>

#include "sheaf.h"

/* As sheaf_join, for the ranks of the intracommunicator `comm`, over which it is collective. They
 * keep their numbers. The communicator is not used after this returns. */
static inline int sheaf_join_comm(MPI_Comm comm, sheaf_job **job) {
    /* Ranks in Fortran and Python take part in the same broadcast: 512 bytes, padded with zeros. */
    char host[MPI_MAX_PROCESSOR_NAME], name[512] = {0};
    int rank, size, length;
    MPI_Comm_rank(comm, &rank);
    MPI_Comm_size(comm, &size);
    MPI_Get_processor_name(host, &length);
    /* All ranks take rank 0's name. It is unique, because no other join that is in progress has the
     * same host, process and `job` pointer. */
    snprintf(name, sizeof name, "/%.255s.%ld.%p.%lld.%.9g", host, (long)getpid(), (void *)job,
             (long long)time(NULL), MPI_Wtime());
    MPI_Bcast(name, (int)sizeof name, MPI_BYTE, 0, comm);
    return sheaf_join_as(name, rank, size, job);
}

#endif
