/* hdf5_converted FILE float|double single|multiple   Only collective HDF5 calls. The ranks fill a dataset with 1, then with 2 on another grid, and read it back.
 * Memory has doubles. If the dataset has floats, HDF5 converts, and then makes each collective transfer as independent ones after an MPI_Allreduce.
 * Each rank prints how many cells were not 2: in the open file, and after it was closed and opened again. */
#include <hdf5.h>
#include <stdio.h>
#include <string.h>

enum { CELLS = 1000 };
static int rank, size;
static hid_t transfer;

static int move(hid_t set, int shift, double value) {
    hsize_t count = CELLS, start = (rank + shift) % size * count;
    hid_t file = H5Dget_space(set), memory = H5Screate_simple(1, &count, NULL);
    double cells[CELLS];
    int wrong = 0;
    H5Sselect_hyperslab(file, H5S_SELECT_SET, &start, NULL, &count, NULL);
    for (int i = 0; i < CELLS; i++) cells[i] = value;
    herr_t status = value ? H5Dwrite(set, H5T_NATIVE_DOUBLE, memory, file, transfer, cells)
                          : H5Dread(set, H5T_NATIVE_DOUBLE, memory, file, transfer, cells);
    if (status < 0) MPI_Abort(MPI_COMM_WORLD, 3);
    for (int i = 0; i < CELLS; i++) wrong += cells[i] != 2;
    return wrong;
}

int main(int count, char **words) {
    MPI_Init_thread(&count, &words, strcmp(words[3], "multiple") ? MPI_THREAD_SINGLE : MPI_THREAD_MULTIPLE, &(int){0});
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    hid_t access = H5Pcreate(H5P_FILE_ACCESS), type = strcmp(words[2], "float") ? H5T_NATIVE_DOUBLE : H5T_NATIVE_FLOAT;
    H5Pset_fapl_mpio(access, MPI_COMM_WORLD, MPI_INFO_NULL);
    transfer = H5Pcreate(H5P_DATASET_XFER);
    H5Pset_dxpl_mpio(transfer, H5FD_MPIO_COLLECTIVE);
    hsize_t cells = CELLS * size;
    hid_t file = H5Fcreate(words[1], H5F_ACC_TRUNC, H5P_DEFAULT, access);
    hid_t set = H5Dcreate(file, "t", type, H5Screate_simple(1, &cells, NULL), H5P_DEFAULT, H5P_DEFAULT, H5P_DEFAULT);
    move(set, 1, 1);
    move(set, 2, 2);
    int in_open = move(set, 0, 0);
    if (H5Dclose(set) < 0 || H5Fclose(file) < 0) MPI_Abort(MPI_COMM_WORLD, 3);
    file = H5Fopen(words[1], H5F_ACC_RDONLY, access);
    set = H5Dopen(file, "t", H5P_DEFAULT);
    int wrong[2] = {in_open, move(set, 0, 0)};
    H5Dclose(set), H5Fclose(file);
    MPI_Allreduce(MPI_IN_PLACE, wrong, 2, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    if (rank == 0) printf("%d %d\n", wrong[0], wrong[1]);
    return MPI_Finalize();
}
