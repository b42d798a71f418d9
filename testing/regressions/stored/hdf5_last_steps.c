/* hdf5_last_steps FILE VALUE STEP...   All ranks take these steps, and then return 0 from main.
 *   latest, together   ask for HDF5's newest format, and for collective writes of metadata
 *   pages, persistent, shared   ask for pages, for a lasting record of free space, and for shared messages
 *   create, open       the first also makes the datasets a and b      a, b   fill that dataset with VALUE
 *   note               adds an attribute, which HDF5 only caches      show   prints the cells of a and b, or ? if they differ
 *   flush, close, remove, finalize, exit0, exit2                      later  leaves what follows the exit to a handler
 *   apart              has each rank open the file by itself           meet   waits for all ranks
 *   raw                opens FILE.raw through MPI-IO itself, and writes to it    unraw  closes that
 *   first-ends         has rank 0 finalize and return at once         wait   waits for a file named go
 *   shut               calls H5close                                   again  makes anew the settings that H5close has closed
 *   respell            uses the path $SPELLING from then on
 *   look               prints whether the file system has the file
 * With EARLY set, HDF5 starts before MPI, and so closes nothing in MPI_Finalize. */
#include <hdf5.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define IS(name) (strcmp(step, name) == 0)

enum { EACH = 200000 };
static int rank, size, value, cells[EACH];
static char *path, **steps;
static hid_t settings, creation, file;
static MPI_File raw;

static void move(const char *name, int writes) {
    hid_t set = H5Dopen(file, name, H5P_DEFAULT), own = H5Dget_space(set), memory = H5Screate_simple(1, &(hsize_t){EACH}, NULL);
    H5Sselect_hyperslab(own, H5S_SELECT_SET, &(hsize_t){(writes ? rank : size - 1) * EACH}, NULL, &(hsize_t){EACH}, NULL);
    for (int i = 0; i < EACH; i++) cells[i] = writes ? value : -1;
    if (writes) H5Dwrite(set, H5T_NATIVE_INT, memory, own, H5P_DEFAULT, cells);
    else H5Dread(set, H5T_NATIVE_INT, memory, own, H5P_DEFAULT, cells);
    if (!writes && rank == 0) memcmp(cells, cells + 1, sizeof cells - sizeof *cells) ? printf("? ") : printf("%d ", cells[0]);
    H5Dclose(set);
}

static void make_settings(void) {
    settings = H5Pcreate(H5P_FILE_ACCESS);
    creation = H5Pcreate(H5P_FILE_CREATE);
    H5Pset_fapl_mpio(settings, MPI_COMM_WORLD, MPI_INFO_NULL);
}

static void create(void) {
    file = H5Fcreate(path, H5F_ACC_TRUNC, creation, settings);
    hid_t space = H5Screate_simple(1, &(hsize_t){size * EACH}, NULL);
    for (int i = 0; i < 2; i++) H5Dclose(H5Dcreate(file, i ? "b" : "a", H5T_NATIVE_INT, space, H5P_DEFAULT, H5P_DEFAULT, H5P_DEFAULT));
}

static void write_raw(void) {
    char name[4096];
    MPI_Comm comm;
    snprintf(name, sizeof name, "%s.raw", path);
    MPI_Comm_dup(MPI_COMM_WORLD, &comm);
    MPI_File_open(comm, name, MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &raw);
    MPI_File_write_at(raw, 8 * rank, "rrrrrrrr", 8, MPI_BYTE, MPI_STATUS_IGNORE);
}

static void take_steps(void) {
    for (char *step; (step = *steps++);) {
        if (IS("latest")) H5Pset_libver_bounds(settings, H5F_LIBVER_LATEST, H5F_LIBVER_LATEST);
        if (IS("together")) H5Pset_coll_metadata_write(settings, 1);
        if (IS("pages")) H5Pset_file_space_strategy(creation, H5F_FSPACE_STRATEGY_PAGE, 1, 1);
        if (IS("persistent")) H5Pset_file_space_strategy(creation, H5F_FSPACE_STRATEGY_FSM_AGGR, 1, 1);
        if (IS("shared")) H5Pset_shared_mesg_nindexes(creation, 1), H5Pset_shared_mesg_index(creation, 0, H5O_SHMESG_ALL_FLAG, 1);
        if (IS("apart")) H5Pset_fapl_mpio(settings, MPI_COMM_SELF, MPI_INFO_NULL);
        if (IS("meet")) MPI_Allreduce(MPI_IN_PLACE, &(int){0}, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
        if (IS("create")) create();
        if (IS("open") || IS("show")) file = H5Fopen(path, IS("open") ? H5F_ACC_RDWR : H5F_ACC_RDONLY, settings);
        if (IS("respell")) path = getenv("SPELLING");
        if (IS("look") && rank == 0) printf(access(path, F_OK) == 0 ? "there" : "absent");
        if (IS("a") || IS("b")) move(step, 1);
        if (IS("note")) H5Aclose(H5Acreate(file, "note", H5T_NATIVE_INT, H5Screate(H5S_SCALAR), H5P_DEFAULT, H5P_DEFAULT));
        if (IS("show") && file >= 0) move("a", 0), move("b", 0);
        if (IS("flush")) H5Fflush(file, H5F_SCOPE_GLOBAL);
        if (IS("close") && H5Fclose(file) < 0) fputs("H5Fclose has failed\n", stderr);
        if (IS("remove") && rank == 0) remove(path);
        if (IS("raw")) write_raw();
        if (IS("unraw")) MPI_File_close(&raw);
        if (IS("shut")) H5close();
        if (IS("again")) make_settings();
        if (IS("finalize")) MPI_Finalize();
        if (IS("first-ends") && rank == 0) exit(MPI_Finalize());
        while (IS("wait") && access("go", F_OK) != 0) usleep(10000);
        if (IS("later")) {
            atexit(take_steps);
            step = *steps++;
        }
        if (IS("exit0") || IS("exit2")) exit(atoi(step + 4));
    }
}

int main(int count, char **words) {
    if (getenv("EARLY")) H5dont_atexit(), H5open();
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    path = words[1];
    value = atoi(words[2]);
    steps = words + 3;
    make_settings();
    take_steps();
    return 0;
}
