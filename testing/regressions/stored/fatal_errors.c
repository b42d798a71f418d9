/* LD_PRELOAD: no communicator is made to return errors, as HDF5's was not before version 1.10.5. */
#include <mpi.h>

int MPI_Comm_set_errhandler(MPI_Comm comm, MPI_Errhandler handler) {
    return handler == MPI_ERRORS_RETURN ? MPI_SUCCESS : PMPI_Comm_set_errhandler(comm, handler);
}
