/* hdf5_scattered FILE CALLS   The ranks write interleaved cells, each in a call of its own, and check the committed file.
 * Rank 0 prints its peak resident size in KiB, after a quarter of those calls and after all. */
#include <hdf5.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>

int main(int count, char **words) {
    int rank, size, calls = atoi(words[2]);
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    hid_t access = H5Pcreate(H5P_FILE_ACCESS), one = H5Screate(H5S_SCALAR), all = H5Screate_simple(1, &(hsize_t){calls * size}, NULL);
    H5Pset_fapl_mpio(access, MPI_COMM_WORLD, MPI_INFO_NULL);
    hid_t file = H5Fcreate(words[1], H5F_ACC_TRUNC, H5P_DEFAULT, access);
    hid_t set = H5Dcreate(file, "cells", H5T_NATIVE_INT, all, H5P_DEFAULT, H5P_DEFAULT, H5P_DEFAULT);
    for (int call = 1, cell = rank; call <= calls; call++, cell += size) {
        H5Sselect_hyperslab(all, H5S_SELECT_SET, &(hsize_t){cell}, NULL, &(hsize_t){1}, NULL);
        if (H5Dwrite(set, H5T_NATIVE_INT, one, all, H5P_DEFAULT, &cell) < 0) MPI_Abort(MPI_COMM_WORLD, 1);
        if (call != calls / 4 && call != calls) continue;
        /* Unlike a barrier, this publishes nothing. */
        MPI_Allreduce(MPI_IN_PLACE, &(int){0}, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
        struct rusage usage;
        getrusage(RUSAGE_SELF, &usage);
        if (rank == 0) printf("%ld\n", usage.ru_maxrss);
    }
    if (H5Dclose(set) < 0 || H5Fclose(file) < 0) MPI_Abort(MPI_COMM_WORLD, 1);

    int *cells = calloc(calls * size, sizeof *cells);
    H5Dread(H5Dopen(H5Fopen(words[1], H5F_ACC_RDONLY, access), "cells", H5P_DEFAULT), H5T_NATIVE_INT, H5S_ALL, H5S_ALL, H5P_DEFAULT, cells);
    for (int cell = 0; cell < calls * size; cell++)
        if (cells[cell] != cell) MPI_Abort(MPI_COMM_WORLD, 2);
    return MPI_Finalize();
}
