/* hdf5_cell FILE VALUE   Three ranks make a file whose cell has VALUE, and the first two open it for reading together.
 * Each rank then obeys the files RANK.0, RANK.1 and so on as they appear, and answers in RANK.N.done, without any call to MPI:
 *   pid    read, which gives -1 if it fails    write VALUE, through an open of its own    end */
#include <hdf5.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static hid_t settings_for(MPI_Comm comm) {
    hid_t settings = H5Pcreate(H5P_FILE_ACCESS);
    H5Pset_fapl_mpio(settings, comm, MPI_INFO_NULL);
    return settings;
}

static int write_and_close(hid_t file, hid_t cell, int value) {
    int written = H5Dwrite(cell, H5T_NATIVE_INT, H5S_ALL, H5S_ALL, H5P_DEFAULT, &value);
    written |= H5Dclose(cell);
    return written | H5Fclose(file);
}

int main(int count, char **words) {
    int rank;
    MPI_Comm readers;
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_split(MPI_COMM_WORLD, rank < 2, rank, &readers);
    hid_t file = H5Fcreate(words[1], H5F_ACC_TRUNC, H5P_DEFAULT, settings_for(MPI_COMM_WORLD));
    hid_t cell = H5Dcreate(file, "cell", H5T_NATIVE_INT, H5Screate(H5S_SCALAR), H5P_DEFAULT, H5P_DEFAULT, H5P_DEFAULT);
    if (write_and_close(file, cell, atoi(words[2])) < 0) MPI_Abort(MPI_COMM_WORLD, 1);
    if (rank < 2) file = H5Fopen(words[1], H5F_ACC_RDONLY, settings_for(readers));
    if (rank < 2) cell = H5Dopen(file, "cell", H5P_DEFAULT);

    for (int step = 0;; step++) {
        char name[64], order[16];
        int value = 0;
        FILE *stream;
        snprintf(name, sizeof name, "%d.%d", rank, step);
        while (!(stream = fopen(name, "r"))) usleep(10000);
        if (fscanf(stream, "%15s %d", order, &value) < 1 || fclose(stream) || strcmp(order, "end") == 0) break;
        if (strcmp(order, "pid") == 0) value = getpid();
        if (strcmp(order, "read") == 0 && H5Dread(cell, H5T_NATIVE_INT, H5S_ALL, H5S_ALL, H5P_DEFAULT, &value) < 0) value = -1;
        if (strcmp(order, "write") == 0) {
            hid_t own = H5Fopen(words[1], H5F_ACC_RDWR, settings_for(MPI_COMM_SELF));
            value = write_and_close(own, H5Dopen(own, "cell", H5P_DEFAULT), value);
        }
        stream = fopen(strcat(name, ".done"), "w");
        fprintf(stream, "%d\n", value);
        fclose(stream);
    }
    if (rank < 2) H5Dclose(cell), H5Fclose(file);
    return MPI_Finalize();
}
