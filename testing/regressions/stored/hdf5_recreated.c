/* hdf5_recreated FILE HOW   All ranks write 5 to a dataset of floats from doubles, in a collective H5Dwrite, and agree by MPI_Allreduce
 * that it has succeeded. They delete the dataset, create another whose fill value is -7, and close the file. Rank 0 then prints its cells.
 * With HOW as barrier they also call MPI_Barrier after the write, and with silent they call neither, but meet through files. */
#include <hdf5.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static void meet_without_mpi(int rank) {
    const char *flags[] = {"written-0", "written-1"};
    fclose(fopen(flags[rank], "w"));
    while (access(flags[1 - rank], F_OK) != 0) usleep(100);
}

int main(int count, char **words) {
    MPI_Init(&count, &words);
    enum { EACH = 1024 };
    int rank;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    static double cells[2 * EACH];
    for (int i = 0; i < EACH; i++) cells[i] = 5;
    hid_t access = H5Pcreate(H5P_FILE_ACCESS), transfer = H5Pcreate(H5P_DATASET_XFER), filled = H5Pcreate(H5P_DATASET_CREATE);
    H5Pset_fapl_mpio(access, MPI_COMM_WORLD, MPI_INFO_NULL);
    H5Pset_dxpl_mpio(transfer, H5FD_MPIO_COLLECTIVE);
    H5Pset_fill_value(filled, H5T_NATIVE_DOUBLE, &(double){-7});
    hid_t whole = H5Screate_simple(1, &(hsize_t){2 * EACH}, NULL), own = H5Scopy(whole), memory = H5Screate_simple(1, &(hsize_t){EACH}, NULL);
    H5Sselect_hyperslab(own, H5S_SELECT_SET, &(hsize_t){rank * EACH}, NULL, &(hsize_t){EACH}, NULL);

    hid_t file = H5Fcreate(words[1], H5F_ACC_TRUNC, H5P_DEFAULT, access);
    hid_t set = H5Dcreate(file, "old", H5T_NATIVE_FLOAT, whole, H5P_DEFAULT, H5P_DEFAULT, H5P_DEFAULT);
    int has_failed = H5Dwrite(set, H5T_NATIVE_DOUBLE, memory, own, transfer, cells) < 0;
    if (strcmp(words[2], "silent") == 0) meet_without_mpi(rank);
    else MPI_Allreduce(MPI_IN_PLACE, &has_failed, 1, MPI_INT, MPI_LOR, MPI_COMM_WORLD);
    if (strcmp(words[2], "barrier") == 0) MPI_Barrier(MPI_COMM_WORLD);
    if (has_failed || H5Dclose(set) < 0 || H5Ldelete(file, "old", H5P_DEFAULT) < 0) return 1;
    set = H5Dcreate(file, "new", H5T_NATIVE_FLOAT, whole, H5P_DEFAULT, filled, H5P_DEFAULT);
    if (H5Dclose(set) < 0 || H5Fclose(file) < 0) return 1;

    file = H5Fopen(words[1], H5F_ACC_RDONLY, access);
    set = H5Dopen(file, "new", H5P_DEFAULT);
    if (H5Dread(set, H5T_NATIVE_DOUBLE, H5S_ALL, H5S_ALL, H5P_DEFAULT, cells) < 0) return 1;
    if (rank == 0) printf("%g %g\n", cells[0], cells[EACH]);
    return H5Dclose(set) < 0 || H5Fclose(file) < 0 ? 1 : MPI_Finalize();
}
