/* hdf5_readers FILE READERS WRITERS UNTIL [FLAG]   Makes a file, and opens it for reading. Then three times over the writers open it,
 * and the last rank overwrites a cell, which each reader reads. Rank 0 prints what they found, or -1 if they differ.
 * READERS and WRITERS are all, low for ranks 0 and 1 together, last, or apart for each rank by itself.
 * UNTIL says when the writers close: before the reads, or after. With FLAG the file exists and nobody writes: the job makes
 * FLAG.ready, and reads once FLAG is there. */
#include <hdf5.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

#define IS(word, name) (strcmp(word, name) == 0)

static int rank, size;

static hid_t settings_for(MPI_Comm comm) {
    hid_t settings = H5Pcreate(H5P_FILE_ACCESS);
    H5Pset_fapl_mpio(settings, comm, MPI_INFO_NULL);
    return settings;
}

static MPI_Comm group_of(const char *who) {
    MPI_Comm comm;
    int is_out = IS(who, "low") ? rank > 1 : IS(who, "last") && rank < size - 1;
    MPI_Comm_split(MPI_COMM_WORLD, is_out ? MPI_UNDEFINED : IS(who, "apart") ? rank : 0, rank, &comm);
    return comm;
}

/* The layer knows of MPI_Barrier. */
static int most_of(int own) {
    MPI_Allreduce(MPI_IN_PLACE, &own, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    return own;
}

static void must(hid_t result) {
    if (result < 0) MPI_Abort(MPI_COMM_WORLD, 1);
}

static void wait_for(const char *flag) {
    char ready[4096];
    snprintf(ready, sizeof ready, "%s.ready", flag);
    fclose(fopen(ready, "w"));
    while (access(flag, F_OK) != 0) usleep(10000);
}

int main(int count, char **words) {
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    const char *flag = words[5];
    MPI_Comm readers = group_of(words[2]), writers = flag ? MPI_COMM_NULL : group_of(words[3]);
    if (!flag) {
        hid_t file = H5Fcreate(words[1], H5F_ACC_TRUNC, H5P_DEFAULT, settings_for(MPI_COMM_WORLD));
        hid_t cell = H5Dcreate(file, "cell", H5T_NATIVE_INT, H5Screate(H5S_SCALAR), H5P_DEFAULT, H5P_DEFAULT, H5P_DEFAULT);
        must(H5Dwrite(cell, H5T_NATIVE_INT, H5S_ALL, H5S_ALL, H5P_DEFAULT, &(int){0}));
        must(H5Dclose(cell) | H5Fclose(file));
    }

    hid_t seen = -1, seen_cell = -1;
    if (readers != MPI_COMM_NULL) {
        seen = H5Fopen(words[1], H5F_ACC_RDONLY, settings_for(readers));
        must(seen_cell = H5Dopen(seen, "cell", H5P_DEFAULT));
    }
    most_of(0);
    if (flag) wait_for(flag);
    for (int value = 1; value <= 3; value++) {
        hid_t file = -1;
        if (writers != MPI_COMM_NULL) {
            file = H5Fopen(words[1], H5F_ACC_RDWR, settings_for(writers));
            hid_t cell = H5Dopen(file, "cell", H5P_DEFAULT);
            if (rank == size - 1) must(H5Dwrite(cell, H5T_NATIVE_INT, H5S_ALL, H5S_ALL, H5P_DEFAULT, &value));
            must(H5Dclose(cell));
        }
        if (file >= 0 && IS(words[4], "before")) must(H5Fclose(file));
        most_of(0);
        int found = 0;
        if (seen >= 0) must(H5Dread(seen_cell, H5T_NATIVE_INT, H5S_ALL, H5S_ALL, H5P_DEFAULT, &found));
        int highest = most_of(found), lowest = -most_of(seen >= 0 ? -found : -highest);
        if (rank == 0) printf("%d ", lowest == highest ? highest : -1);
        if (file >= 0 && IS(words[4], "after")) must(H5Fclose(file));
    }
    if (seen >= 0) must(H5Dclose(seen_cell) | H5Fclose(seen));
    return MPI_Finalize();
}
