/* hdf5_time_series FILE STEPS   In each step every rank writes one cell by an independent H5Dwrite, and passes a number on to its
 * neighbour. The status is 0 if all the calls succeed. */
#include <hdf5.h>
#include <stdlib.h>

int main(int count, char **words) {
    int rank, size, steps = atoi(words[2]);
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    hid_t access = H5Pcreate(H5P_FILE_ACCESS);
    hid_t one = H5Screate_simple(1, &(hsize_t){1}, NULL), cells = H5Screate_simple(1, &(hsize_t){steps * size}, NULL);
    H5Pset_fapl_mpio(access, MPI_COMM_WORLD, MPI_INFO_NULL);
    hid_t file = H5Fcreate(words[1], H5F_ACC_TRUNC, H5P_DEFAULT, access);
    hid_t set = H5Dcreate(file, "series", H5T_NATIVE_INT, cells, H5P_DEFAULT, H5P_DEFAULT, H5P_DEFAULT);
    for (int step = 0; step < steps; step++) {
        int value = step;
        H5Sselect_hyperslab(cells, H5S_SELECT_SET, &(hsize_t){step * size + rank}, NULL, &(hsize_t){1}, NULL);
        if (H5Dwrite(set, H5T_NATIVE_INT, one, cells, H5P_DEFAULT, &value) < 0) MPI_Abort(MPI_COMM_WORLD, 1);
        MPI_Sendrecv_replace(&value, 1, MPI_INT, (rank + 1) % size, 0, (rank + size - 1) % size, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
    if (H5Dclose(set) < 0 || H5Fclose(file) < 0) MPI_Abort(MPI_COMM_WORLD, 1);
    return MPI_Finalize();
}
