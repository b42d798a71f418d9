/* PATH. A program with a static HDF5 writes 3 records of its own, asks for 10, and prints how many it is told that it got. */
#include <hdf5.h>
#include <stdio.h>

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    /* This links HDF5's driver for MPI-IO in. */
    H5Pset_fapl_mpio(H5Pcreate(H5P_FILE_ACCESS), MPI_COMM_WORLD, MPI_INFO_NULL);
    MPI_Comm copy;
    MPI_Comm_dup(MPI_COMM_WORLD, &copy);
    MPI_Datatype record;
    MPI_Type_contiguous(4, MPI_INT, &record);
    MPI_Type_commit(&record);
    MPI_File file;
    MPI_Status status;
    int cells[40] = {0}, count = -1;
    int failed = MPI_File_open(copy, argv[1], MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file) ||
                 MPI_File_write_at(file, 0, cells, 3, record, &status) || MPI_File_read_at(file, 0, cells, 10, record, &status) ||
                 MPI_Get_count(&status, record, &count) || MPI_File_close(&file);
    printf("%d\n", count);
    MPI_Finalize();
    return failed;
}
