/* hdf5 PATH: 500 small datasets with an attribute each, written in turn collectively and
 * independently, and 20,000 small reads of them while the file is still open for writing.
 * Prints the seconds from the creation to the end of the flush and the close. */
#include <hdf5.h>
#include <stdio.h>

#define CHECK(holds) if (!(holds)) fprintf(stderr, "line %d\n", __LINE__), MPI_Abort(MPI_COMM_WORLD, 1)
enum { SETS = 500, ROW = 160, READS = 40, PART = ROW / READS };
static int rank, size;

static void move(hid_t set, int writes, hsize_t start, hsize_t count, hid_t how, int *values) {
    hid_t in_file = H5Dget_space(set), in_memory = H5Screate_simple(1, &count, NULL);
    H5Sselect_hyperslab(in_file, H5S_SELECT_SET, &start, NULL, &count, NULL);
    if (writes) CHECK(H5Dwrite(set, H5T_NATIVE_INT, in_memory, in_file, how, values) >= 0);
    if (!writes) CHECK(H5Dread(set, H5T_NATIVE_INT, in_memory, in_file, how, values) >= 0);
    H5Sclose(in_file), H5Sclose(in_memory);
}

static void write_set(hid_t file, const char *name, int index, hid_t how) {
    int values[ROW];
    hid_t space = H5Screate_simple(1, &(hsize_t){ROW * size}, NULL), one = H5Screate(H5S_SCALAR);
    hid_t set = H5Dcreate2(file, name, H5T_NATIVE_INT, space, H5P_DEFAULT, H5P_DEFAULT, H5P_DEFAULT);
    hid_t attribute = H5Acreate2(set, "index", H5T_NATIVE_INT, one, H5P_DEFAULT, H5P_DEFAULT);
    CHECK(H5Awrite(attribute, H5T_NATIVE_INT, &index) >= 0);
    for (int i = 0; i < ROW; i++) values[i] = (index * size + rank) * ROW + i;
    move(set, 1, rank * ROW, ROW, how, values);
    H5Aclose(attribute), H5Dclose(set), H5Sclose(space), H5Sclose(one);
}

static void read_set(hid_t file, const char *name, int index) {
    int values[PART], next = (rank + 1) % size;
    hid_t set = H5Dopen2(file, name, H5P_DEFAULT);
    for (int at = 0; at < ROW; at += PART) {
        move(set, 0, next * ROW + at, PART, H5P_DEFAULT, values);
        for (int i = 0; i < PART; i++) CHECK(values[i] == (index * size + next) * ROW + at + i);
    }
    H5Dclose(set);
}

int main(int, char **arguments) {
    char name[16];
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    hid_t access = H5Pcreate(H5P_FILE_ACCESS), together = H5Pcreate(H5P_DATASET_XFER);
    H5Pset_fapl_mpio(access, MPI_COMM_WORLD, MPI_INFO_NULL);
    H5Pset_dxpl_mpio(together, H5FD_MPIO_COLLECTIVE);
    MPI_Barrier(MPI_COMM_WORLD);
    double began = MPI_Wtime();
    hid_t file = H5Fcreate(arguments[1], H5F_ACC_TRUNC, H5P_DEFAULT, access);
    for (int index = 0; index < SETS; index++)
        sprintf(name, "%d", index), write_set(file, name, index, index % 2 ? together : H5P_DEFAULT);
    MPI_Barrier(MPI_COMM_WORLD);
    for (int index = 0; index < SETS; index++) sprintf(name, "%d", index), read_set(file, name, index);
    CHECK(H5Fflush(file, H5F_SCOPE_GLOBAL) >= 0 && H5Fclose(file) >= 0);
    if (rank == 0) printf("%.3f\n", MPI_Wtime() - began);
    return MPI_Finalize();
}
