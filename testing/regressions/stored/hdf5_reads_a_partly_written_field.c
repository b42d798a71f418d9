/* PATH HOW [flush]. Writes a part of a field, and reads all of it back collectively. Prints how many written cells have changed.
 * With "chunks" it has two chunks side by side and no fill, and the left one is written.
 * With "halo" it is contiguous, and its upper half is. */
#include <hdf5.h>
#include <stdio.h>
#include <string.h>

enum { N = 64, UNTOUCHED = -1 };

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    int rank, ranks, is_chunked = strcmp(argv[2], "chunks") == 0, halo = is_chunked ? 0 : 2, wide = N + 2 * halo;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    hid_t access = H5Pcreate(H5P_FILE_ACCESS), creation = H5Pcreate(H5P_DATASET_CREATE), together = H5Pcreate(H5P_DATASET_XFER);
    H5Pset_fapl_mpio(access, MPI_COMM_WORLD, MPI_INFO_NULL);
    H5Pset_dxpl_mpio(together, H5FD_MPIO_COLLECTIVE);
    hsize_t shape[] = {N, N}, part[] = {is_chunked ? N : N / 2, is_chunked ? N / 2 : N};
    if (is_chunked) H5Pset_chunk(creation, 2, part), H5Pset_fill_time(creation, H5D_FILL_TIME_NEVER);
    hid_t file = H5Fcreate(argv[1], H5F_ACC_TRUNC, H5P_DEFAULT, access), space = H5Screate_simple(2, shape, NULL);
    hid_t field = H5Dcreate2(file, "t", H5T_NATIVE_INT, space, H5P_DEFAULT, creation, H5P_DEFAULT);

    static int cells[(N + 4) * (N + 4)];
    hsize_t own[] = {part[0] / ranks, part[1]}, first[] = {rank * own[0], 0};
    for (int i = 0; i < N * N; i++) cells[i] = 7;
    H5Sselect_hyperslab(space, H5S_SELECT_SET, first, NULL, own, NULL);
    int failed = H5Dwrite(field, H5T_NATIVE_INT, H5Screate_simple(2, own, NULL), space, together, cells) < 0;
    if (argc > 3) H5Fflush(file, H5F_SCOPE_GLOBAL);
    MPI_Barrier(MPI_COMM_WORLD);

    for (int i = 0; i < wide * wide; i++) cells[i] = UNTOUCHED;
    hid_t memory = H5Screate_simple(2, (hsize_t[]){wide, wide}, NULL);
    H5Sselect_hyperslab(memory, H5S_SELECT_SET, (hsize_t[]){halo, halo}, NULL, shape, NULL);
    H5Sselect_all(space);
    failed |= H5Dread(field, H5T_NATIVE_INT, memory, space, together, cells) < 0;
    int wrong = 0, touched = 0;
    for (int i = 0; i < wide * wide; i++) {
        int row = i / wide - halo, column = i % wide - halo;
        if (row < 0 || row >= N || column < 0 || column >= N) touched += cells[i] != UNTOUCHED;
        else wrong += row < (int)part[0] && column < (int)part[1] && cells[i] != 7;
    }
    failed |= H5Dclose(field) < 0 || H5Fclose(file) < 0;
    if (rank == 0) printf("%d wrong cells, %d in the halo\n", wrong, touched);
    MPI_Finalize();
    return failed;
}
