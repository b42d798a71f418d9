/* hdf5_alone PATH PATTERN CELLS CALLS: each rank makes so many independent H5Dwrite calls of so many integers.
 *   blocked   a rank's calls follow each other in the file      strided   the ranks' calls interleave
 *   stepped   as strided, with a message after each call        relayed   as stepped, and a rank then reads its neighbour's cells
 *   shuffled  as strided, in no regular order. CALLS must be a power of two
 * Prints the seconds from the creation to the end of the close, and then checks every cell. */
#include <hdf5.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define CHECK(holds) if (!(holds)) fprintf(stderr, "line %d\n", __LINE__), MPI_Abort(MPI_COMM_WORLD, 1)
#define IS(pattern) (strcmp(arguments[2], pattern) == 0)

static void move(hid_t set, int writes, hsize_t start, hsize_t count, int *values) {
    hid_t place = H5Dget_space(set), memory = H5Screate_simple(1, &count, NULL);
    H5Sselect_hyperslab(place, H5S_SELECT_SET, &start, NULL, &count, NULL);
    for (hsize_t i = 0; i < count; i++) values[i] = writes ? (int)(start + i) : -1;
    CHECK((writes ? H5Dwrite(set, H5T_NATIVE_INT, memory, place, H5P_DEFAULT, values)
                  : H5Dread(set, H5T_NATIVE_INT, memory, place, H5P_DEFAULT, values)) >= 0);
    for (hsize_t i = 0; i < count && !writes; i++) CHECK(values[i] == (int)(start + i));
    H5Sclose(place), H5Sclose(memory);
}

int main(int, char **arguments) {
    int rank, size;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    hsize_t cells = atoi(arguments[3]), calls = atoi(arguments[4]);
    int *values = malloc(cells * calls * sizeof *values), before = (rank + size - 1) % size;
    hid_t access = H5Pcreate(H5P_FILE_ACCESS);
    H5Pset_fapl_mpio(access, MPI_COMM_WORLD, MPI_INFO_NULL);
    MPI_Barrier(MPI_COMM_WORLD);

    double began = MPI_Wtime();
    hid_t file = H5Fcreate(arguments[1], H5F_ACC_TRUNC, H5P_DEFAULT, access);
    hid_t space = H5Screate_simple(1, &(hsize_t){cells * calls * size}, NULL);
    hid_t set = H5Dcreate2(file, "cells", H5T_NATIVE_INT, space, H5P_DEFAULT, H5P_DEFAULT, H5P_DEFAULT);
    for (hsize_t call = 0; call < calls; call++) {
        hsize_t row = IS("shuffled") ? call * (call + 1) / 2 % calls : call;
        move(set, 1, cells * (IS("blocked") ? rank * calls + row : row * size + rank), cells, values);
        if (IS("stepped") || IS("relayed"))
            MPI_Sendrecv_replace(&(int){0}, 1, MPI_INT, (rank + 1) % size, 0, before, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        if (IS("relayed")) move(set, 0, cells * (call * size + before), cells, values);
    }
    CHECK(H5Dclose(set) >= 0 && H5Fflush(file, H5F_SCOPE_GLOBAL) >= 0 && H5Fclose(file) >= 0);
    if (rank == 0) printf("%.3f\n", MPI_Wtime() - began);

    file = H5Fopen(arguments[1], H5F_ACC_RDONLY, access);
    move(H5Dopen2(file, "cells", H5P_DEFAULT), 0, rank * cells * calls, cells * calls, values);
    return MPI_Finalize();
}
