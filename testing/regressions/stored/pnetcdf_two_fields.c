/* A restart file with the attribute "step" and two fields, all of which have the number of the step.
 *
 *   save PATH STEP      saves it
 *   pending PATH STEP   does not wait for the last rank's write of the second field, and prints what the close gives
 *   read PATH 0         prints the step and the fields
 *   independent PATH 1  reads the second field in independent mode. With 1, either reader first waits for the file "go" */
#include <mpi.h>
#include <pnetcdf.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define CHECK(call) ((call) == NC_NOERR || MPI_Abort(MPI_COMM_WORLD, 3))

static int rank, size, file;
static MPI_Offset start, one = 1;

static void save(const char *path, int step, bool leaves_pending) {
    int axis, first, second;
    CHECK(ncmpi_create(MPI_COMM_WORLD, path, NC_CLOBBER, MPI_INFO_NULL, &file));
    CHECK(ncmpi_def_dim(file, "x", size, &axis));
    CHECK(ncmpi_def_var(file, "first", NC_INT, 1, &axis, &first));
    CHECK(ncmpi_def_var(file, "second", NC_INT, 1, &axis, &second));
    CHECK(ncmpi_put_att_int(file, NC_GLOBAL, "step", NC_INT, 1, &step));
    CHECK(ncmpi_enddef(file));
    CHECK(ncmpi_put_vara_int_all(file, first, &start, &one, &step));
    CHECK(ncmpi_iput_vara_int(file, second, &start, &one, &step, NULL));
    CHECK(ncmpi_wait_all(file, leaves_pending && rank == size - 1 ? 0 : NC_REQ_ALL, NULL, NULL));
    printf("close: %s\n", ncmpi_close(file) == NC_NOERR ? "ok" : "failed");
}

static void restart(const char *path, bool pauses, bool is_independent) {
    int step, first, second;
    CHECK(ncmpi_open(MPI_COMM_WORLD, path, NC_NOWRITE, MPI_INFO_NULL, &file));
    CHECK(ncmpi_get_att_int(file, NC_GLOBAL, "step", &step));
    CHECK(ncmpi_get_vara_int_all(file, 0, &start, &one, &first));
    MPI_Barrier(MPI_COMM_WORLD);
    if (pauses) fclose(fopen("ready", "w"));
    while (pauses && access("go", F_OK) != 0) usleep(10000);
    if (is_independent) CHECK(ncmpi_begin_indep_data(file));
    CHECK((is_independent ? ncmpi_get_vara_int : ncmpi_get_vara_int_all)(file, 1, &start, &one, &second));
    CHECK(ncmpi_close(file));
    printf("read: %d %d %d\n", step, first, second);
}

int main(int count, char **words) {
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    start = rank;
    bool leaves_pending = strcmp(words[1], "pending") == 0;
    if (leaves_pending || strcmp(words[1], "save") == 0) save(words[2], atoi(words[3]), leaves_pending);
    else restart(words[2], atoi(words[3]), strcmp(words[1], "independent") == 0);
    MPI_Finalize();
}
