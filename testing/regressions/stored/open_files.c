/* open_files write|scatter|read PREFIX FILES [close]   Each file is a field of small cells, which the ranks own in irregular runs.
 * `scatter` writes the same field, with an independent call for each run.
 * `read` opens all the files, reads a few cells of each, and prints by how many bytes the ranks' private memory has grown. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { RUNS = 640000, RUNS_A_CALL = 8000, CELL = 4, LONGEST = 4, READS = 16 };
static char cells[RUNS_A_CALL * LONGEST * CELL];
static int rank, ranks;

static void check(int code) {
    if (code != MPI_SUCCESS) MPI_Abort(MPI_COMM_WORLD, 2);
}

static long private_bytes(void) {
    char line[200];
    long kib = 0;
    FILE *status = fopen("/proc/self/status", "r");
    while (fgets(line, sizeof line, status)) sscanf(line, "RssAnon: %ld", &kib);
    fclose(status);
    return kib << 10;
}

static void write_field(MPI_File file) {
    static int lengths[RUNS_A_CALL], starts[RUNS_A_CALL];
    srand(1);
    for (int run = 0, at = 0; run < RUNS;) {
        int own = 0, total = 0;
        for (int end = run + RUNS_A_CALL; run < end; run++) {
            int length = 1 + rand() % LONGEST;
            if (rand() % ranks == rank) lengths[own] = length, starts[own++] = at, total += length;
            at += length;
        }
        MPI_Datatype view;
        MPI_Type_indexed(own, lengths, starts, MPI_FLOAT, &view);
        MPI_Type_commit(&view);
        check(MPI_File_set_view(file, 0, MPI_FLOAT, view, "native", MPI_INFO_NULL));
        check(MPI_File_write_all(file, cells, total, MPI_FLOAT, MPI_STATUS_IGNORE));
        MPI_Type_free(&view);
    }
}

static void scatter_field(MPI_File file) {
    srand(1);
    for (int run = 0, at = 0; run < RUNS; run++) {
        int length = 1 + rand() % LONGEST;
        if (rand() % ranks == rank) check(MPI_File_write_at(file, at * CELL, cells, length, MPI_FLOAT, MPI_STATUS_IGNORE));
        at += length;
    }
}

int main(int count, char **words) {
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    int writes = strcmp(words[1], "read") != 0, keeps_open = !writes && count == 4, total = atoi(words[3]);
    MPI_File *files = calloc(total, sizeof *files);
    memset(cells, 1, sizeof cells);
    long growth = -private_bytes();
    for (int i = 0; i < total; i++) {
        char path[4096];
        snprintf(path, sizeof path, "%s%d", words[2], i);
        check(MPI_File_open(MPI_COMM_WORLD, path, writes ? MPI_MODE_CREATE | MPI_MODE_WRONLY : MPI_MODE_RDONLY, MPI_INFO_NULL, &files[i]));
        if (writes) (strcmp(words[1], "scatter") == 0 ? scatter_field : write_field)(files[i]);
        for (int read = 0; !writes && read < READS; read++)
            check(MPI_File_read_at(files[i], read * (2 * RUNS * CELL / READS), cells, 16, MPI_FLOAT, MPI_STATUS_IGNORE));
        if (!keeps_open) check(MPI_File_close(&files[i]));
    }
    growth += private_bytes();
    MPI_Allreduce(MPI_IN_PLACE, &growth, 1, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
    if (rank == 0) printf("growth %ld\n", growth);
    for (int i = 0; keeps_open && i < total; i++) check(MPI_File_close(&files[i]));
    MPI_Finalize();
}
