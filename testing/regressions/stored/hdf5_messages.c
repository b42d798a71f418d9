/* hdf5_messages FILE HOW...   For each HOW in turn, rank 1 makes an independent H5Dwrite and tells rank 0 in that way. Rank 0 reads
 * the cell, overwrites it, and tells rank 1, which reads it. After the close rank 0 reads all again.
 * Each prints the ways in which it has found a wrong value. */
#include <hdf5.h>
#include <stdio.h>
#include <string.h>

static int rank;
static MPI_Win window;

static void tell(const char *how, int from) {
    MPI_Comm all = MPI_COMM_WORLD;
    int word = 0, words[2] = {0}, more[2], to = 1 - from;
    MPI_Request request = MPI_REQUEST_NULL;
    if (!strcmp(how, "allreduce")) MPI_Allreduce(&word, words, 1, MPI_INT, MPI_MAX, all);
    if (!strcmp(how, "iallreduce")) MPI_Iallreduce(&word, words, 1, MPI_INT, MPI_MAX, all, &request);
    if (!strcmp(how, "bcast")) MPI_Bcast(&word, 1, MPI_INT, from, all);
    if (!strcmp(how, "reduce")) MPI_Reduce(&word, words, 1, MPI_INT, MPI_MAX, to, all);
    if (!strcmp(how, "gather")) MPI_Gather(&word, 1, MPI_INT, words, 1, MPI_INT, to, all);
    if (!strcmp(how, "allgatherv")) MPI_Allgatherv(&word, 1, MPI_INT, words, (int[]){1, 1}, (int[]){0, 1}, MPI_INT, all);
    if (!strcmp(how, "alltoall")) MPI_Alltoall(words, 1, MPI_INT, more, 1, MPI_INT, all);
    if (!strcmp(how, "ibarrier")) MPI_Ibarrier(all, &request);
    if (!strcmp(how, "sendrecv")) MPI_Sendrecv_replace(&word, 1, MPI_INT, 1 - rank, 0, 1 - rank, 0, all, MPI_STATUS_IGNORE);
    if (!strcmp(how, "send"))
        rank == from ? MPI_Send(&word, 1, MPI_INT, to, 0, all) : MPI_Recv(&word, 1, MPI_INT, from, 0, all, MPI_STATUS_IGNORE);
    if (!strcmp(how, "isend"))
        rank == from ? MPI_Isend(&word, 1, MPI_INT, to, 0, all, &request) : MPI_Irecv(&word, 1, MPI_INT, from, 0, all, &request);
    if (!strcmp(how, "fence")) MPI_Win_fence(0, window);
    if (request != MPI_REQUEST_NULL) MPI_Wait(&request, MPI_STATUS_IGNORE);
}

static int move(hid_t set, hsize_t cell, int written) {
    hid_t one = H5Screate_simple(1, &(hsize_t){1}, NULL), place = H5Dget_space(set);
    H5Sselect_hyperslab(place, H5S_SELECT_SET, &cell, NULL, &(hsize_t){1}, NULL);
    herr_t code = written ? H5Dwrite(set, H5T_NATIVE_INT, one, place, H5P_DEFAULT, &written)
                          : H5Dread(set, H5T_NATIVE_INT, one, place, H5P_DEFAULT, &written);
    if (code < 0) MPI_Abort(MPI_COMM_WORLD, 1);
    return written;
}

int main(int count, char **words) {
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    void *unused;
    MPI_Win_allocate(8, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &unused, &window);
    hid_t access = H5Pcreate(H5P_FILE_ACCESS), cells = H5Screate_simple(1, &(hsize_t){count}, NULL);
    H5Pset_fapl_mpio(access, MPI_COMM_WORLD, MPI_INFO_NULL);
    hid_t file = H5Fcreate(words[1], H5F_ACC_TRUNC, H5P_DEFAULT, access);
    hid_t set = H5Dcreate(file, "cells", H5T_NATIVE_INT, cells, H5P_DEFAULT, H5P_DEFAULT, H5P_DEFAULT);
    for (int i = 2; i < count; i++) {
        if (rank == 1) move(set, i, 1);
        tell(words[i], 1);
        if (rank == 0 && move(set, i, 0) != 1) printf("%s: first read\n", words[i]);
        if (rank == 0) move(set, i, 2);
        tell(words[i], 0);
        if (rank == 1 && move(set, i, 0) != 2) printf("%s: second read\n", words[i]);
    }
    if (H5Dclose(set) < 0 || H5Fclose(file) < 0) return 1;

    file = H5Fopen(words[1], H5F_ACC_RDONLY, access);
    set = H5Dopen(file, "cells", H5P_DEFAULT);
    for (int i = 2; i < count; i++)
        if (rank == 0 && move(set, i, 0) != 2) printf("%s: committed\n", words[i]);
    MPI_Win_free(&window);
    return H5Dclose(set) < 0 || H5Fclose(file) < 0 ? 1 : MPI_Finalize();
}
