/* view PATH: every rank has each n-th word of a file of 256 MiB, and writes them in one call.
 * With no PATH the same pieces go to sheaf_write_all. Prints MB/s from the open to the close. */
#include <mpi.h>
#include <sheaf.h>
#include <stdio.h>
#include <stdlib.h>

#define CHECK(holds) if (!(holds)) fprintf(stderr, "line %d\n", __LINE__), MPI_Abort(MPI_COMM_WORLD, 1)
enum { WORDS = 32 << 20 };
static int rank, size, count;
static sheaf_job *job;
static sheaf_piece *pieces;

static void move(const char *path, int writes, uint64_t *words) {
    if (!path && writes) CHECK(!sheaf_write_all(job, "view", 1, 8L * WORDS, pieces, count, words));
    if (!path && !writes) CHECK(!sheaf_read_all(job, "view", &(uint64_t){0}, pieces, count, words));
    if (!path) return;
    MPI_File file;
    MPI_Datatype tile;
    MPI_Type_create_resized(MPI_UINT64_T, 0, 8 * size, &tile);
    MPI_Type_commit(&tile);
    int mode = writes ? MPI_MODE_CREATE | MPI_MODE_WRONLY : MPI_MODE_RDONLY;
    CHECK(!MPI_File_open(MPI_COMM_WORLD, path, mode, MPI_INFO_NULL, &file));
    CHECK(!MPI_File_set_view(file, 8 * rank, MPI_UINT64_T, tile, "native", MPI_INFO_NULL));
    if (writes) {
        CHECK(!MPI_File_write_all(file, words, count, MPI_UINT64_T, MPI_STATUS_IGNORE));
        CHECK(!MPI_File_sync(file));
    } else {
        CHECK(!MPI_File_read_all(file, words, count, MPI_UINT64_T, MPI_STATUS_IGNORE));
    }
    CHECK(!MPI_File_close(&file));
}

static uint64_t word(int index) {
    return ((uint64_t)index * size + rank + 1) * 0x9e3779b97f4a7c15;
}

int main(int, char **arguments) {
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    count = WORDS / size;
    uint64_t *words = malloc(8L * count), *found = calloc(count, 8);
    pieces = malloc(sizeof *pieces * count);
    for (int i = 0; i < count; i++) words[i] = word(i), pieces[i] = (sheaf_piece){8L * (i * size + rank), 8};
    if (!arguments[1]) CHECK(!sheaf_join(&job));
    MPI_Barrier(MPI_COMM_WORLD);
    double began = MPI_Wtime();
    move(arguments[1], 1, words);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) printf("%.0f\n", 8e-6 * WORDS / (MPI_Wtime() - began));
    move(arguments[1], 0, found);
    for (int i = 0; i < count; i++) CHECK(found[i] == word(i));
    if (job) sheaf_leave(job);
    return MPI_Finalize();
}
