/* Atomic mode: a write is seen whole or not at all, and at once. */
#include "rules.h"

/* More runs than one save takes, and more bytes than a rank's buffer. */
enum { RUNS = 300000, TURNS = 3 };
static int values[RUNS];

static void fill(int value) {
    for (int i = 0; i < RUNS; i++) values[i] = value;
}

static void check_whole(MPI_File file) {
    OK(MPI_File_read_at(file, 0, values, RUNS, MPI_INT, IGNORED));
    for (int i = 1; i < RUNS; i++) CHECK(values[i] == values[0]);
}

/* The ranks count to twenty in turn, with nothing but the file between them. */
static void writes_are_seen_at_once(MPI_File file) {
    for (int count = 0; count < 20;) {
        OK(MPI_File_read_at(file, 0, &count, 1, MPI_INT, IGNORED));
        if (count < 20 && count % RANKS == rank)
            OK(MPI_File_write_at(file, 0, &(int){count + 1}, 1, MPI_INT, IGNORED));
    }
}

static void writes_are_whole(MPI_File file) {
    MPI_Datatype every_other;
    MPI_Request request;
    MPI_Type_create_resized(MPI_INT, 0, 8, &every_other);
    OK(view(file, 0, MPI_INT, committed(every_other)));
    fill(rank + 1);
    OK(MPI_File_write_at_all(file, 0, values, RUNS, MPI_INT, IGNORED));
    check_whole(file);
    for (int turn = 0; turn < TURNS; turn++) {
        fill(10 * turn + rank);
        if (rank < 2) OK(MPI_File_write_at(file, 0, values, RUNS, MPI_INT, IGNORED));
        check_whole(file);
    }
    fill(rank);
    OK(MPI_File_iwrite_at_all(file, 0, values, RUNS, MPI_INT, &request) || MPI_Wait(&request, IGNORED));
    check_whole(file);
    FAILS(MPI_File_write_at_all(file, rank == 1 ? -1 : 0, values, 1, MPI_INT, IGNORED), ARG);
}

int main(int count, char **arguments) {
    begin();
    prefix = arguments[1];
    MPI_File file = open_file("atomic", NEW | MPI_MODE_DELETE_ON_CLOSE);
    int is_atomic;
    FAILS(MPI_File_set_atomicity(file, rank == 1), ARG);
    OK(MPI_File_get_atomicity(file, &is_atomic) || is_atomic);
    OK(MPI_File_set_atomicity(file, 1) || MPI_File_get_atomicity(file, &is_atomic) || !is_atomic);
    writes_are_seen_at_once(file);
    writes_are_whole(file);
    OK(MPI_File_close(&file));
    return MPI_Finalize();
}
