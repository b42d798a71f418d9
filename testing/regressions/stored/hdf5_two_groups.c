/* hdf5_two_groups FILE WHEN MODE HOW   Makes a file, which all ranks but rank 0 then open together. They overwrite a cell three times,
 * and after each rank 0 prints it through an open of its own.
 * WHEN rank 0 opens it: first, second, or late, which is after the first write. MODE is read, or write, in which case it also
 * overwrites the cell after each read, and the others check that. HOW the others write: the last one alone, or all together. */
#include <hdf5.h>
#include <stdio.h>
#include <string.h>

#define IS(index, word) (strcmp(words[index], word) == 0)

static hid_t file, cell;

static hid_t settings_for(MPI_Comm comm) {
    hid_t settings = H5Pcreate(H5P_FILE_ACCESS);
    H5Pset_fapl_mpio(settings, comm, MPI_INFO_NULL);
    return settings;
}

/* The layer knows of MPI_Barrier. */
static void meet(void) {
    MPI_Allreduce(MPI_IN_PLACE, &(int){0}, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
}

static void open_if(int is_due, const char *path, unsigned mode, MPI_Comm group) {
    if (is_due) {
        file = H5Fopen(path, mode, settings_for(group));
        cell = H5Dopen(file, "cell", H5P_DEFAULT);
    }
    meet();
}

static int get(hid_t how) {
    int found;
    if (H5Dread(cell, H5T_NATIVE_INT, H5S_ALL, H5S_ALL, how, &found) < 0) MPI_Abort(MPI_COMM_WORLD, 1);
    return found;
}

static void put(hid_t how, int value) {
    if (H5Dwrite(cell, H5T_NATIVE_INT, H5S_ALL, H5S_ALL, how, &value) < 0) MPI_Abort(MPI_COMM_WORLD, 1);
}

int main(int count, char **words) {
    int rank, size;
    MPI_Comm group;
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    MPI_Comm_split(MPI_COMM_WORLD, rank > 0, rank, &group);
    file = H5Fcreate(words[1], H5F_ACC_TRUNC, H5P_DEFAULT, settings_for(MPI_COMM_WORLD));
    H5Dclose(H5Dcreate(file, "cell", H5T_NATIVE_INT, H5Screate(H5S_SCALAR), H5P_DEFAULT, H5P_DEFAULT, H5P_DEFAULT));
    H5Fclose(file);
    meet();

    unsigned mode = rank == 0 && IS(3, "read") ? H5F_ACC_RDONLY : H5F_ACC_RDWR;
    hid_t how = H5Pcreate(H5P_DATASET_XFER);
    if (IS(4, "together")) H5Pset_dxpl_mpio(how, H5FD_MPIO_COLLECTIVE);
    open_if(rank == 0 && IS(2, "first"), words[1], mode, group);
    open_if(rank > 0, words[1], mode, group);
    open_if(rank == 0 && IS(2, "second"), words[1], mode, group);
    for (int value = 1; value <= 3; value++) {
        if (IS(4, "together") ? rank > 0 : rank == size - 1) put(how, value);
        meet();
        open_if(rank == 0 && IS(2, "late") && value == 1, words[1], mode, group);
        if (rank == 0) printf("%d ", get(how));
        if (rank == 0 && IS(3, "write")) put(how, -value);
        meet();
        if (rank > 0 && IS(3, "write") && get(how) != -value) printf("stale ");
        meet();
    }
    return H5Dclose(cell) < 0 || H5Fclose(file) < 0 ? 1 : MPI_Finalize();
}
