/* The shared file pointer, ordered calls, sequential files, and what a change of view shows. */
#include "rules.h"

#include <unistd.h>

enum { EACH = 50, ALL = EACH * RANKS };

static MPI_Offset shared_position(MPI_File file) {
    MPI_Offset position;
    OK(MPI_Barrier(WORLD) || MPI_File_get_position_shared(file, &position) || MPI_Barrier(WORLD));
    return position;
}

/* Rank 0 makes no call to MPI until all the others have left a mark, or the reverse. */
static void mark_or_await(int awaits) {
    char name[32];
    for (int other = 1; other < RANKS; other++) {
        snprintf(name, sizeof name, "mark-%d", other);
        if (!awaits && other == rank) fclose(fopen(name, "w"));
        while (awaits && unlink(name) != 0) usleep(1000);
    }
}

static void every_record_gets_a_place_of_its_own(void) {
    MPI_File file = open_file("log", NEW);
    MPI_Request request;
    MPI_Status status;
    OK(view(file, 8, MPI_INT, MPI_INT));
    if (rank == 0) mark_or_await(1);
    for (int value = rank * EACH; value < (rank + 1) * EACH; value++) {
        if (value % 2) OK(MPI_File_write_shared(file, &value, 1, MPI_INT, &status));
        else OK(MPI_File_iwrite_shared(file, &value, 1, MPI_INT, &request) || MPI_Wait(&request, &status));
        CHECK(count_of(&status, MPI_INT) == 1);
    }
    mark_or_await(0);
    CHECK(shared_position(file) == ALL);

    OK(MPI_File_seek_shared(file, -ALL, MPI_SEEK_END));
    int seen[ALL] = {0}, value, last[RANKS] = {0};
    for (int i = 0; i < EACH; i++) {
        OK(MPI_File_read_shared(file, &value, 1, MPI_INT, IGNORED));
        CHECK(value >= last[value / EACH]);
        seen[last[value / EACH] = value]++;
    }
    MPI_Allreduce(MPI_IN_PLACE, seen, ALL, MPI_INT, MPI_SUM, WORLD);
    for (int i = 0; i < ALL; i++) CHECK(seen[i] == 1);

    MPI_Offset individual;
    OK(MPI_File_get_position(file, &individual) || individual != 0);
    FAILS(MPI_File_seek_shared(file, rank, MPI_SEEK_SET), ARG);
    FAILS(MPI_File_seek_shared(file, -ALL - 1, MPI_SEEK_CUR), ARG);
    CHECK(shared_position(file) == ALL);
    OK(view(file, 0, MPI_BYTE, MPI_BYTE) || shared_position(file) != 0 || MPI_File_close(&file));
}

/* Rank r has r letters. The file ends as "122333122333!". */
static void ordered_calls(void) {
    const char *mine = (const char *[]){"", "1", "22", "333"}[rank];
    char found[RANKS] = {0};
    MPI_Status status;
    MPI_File file = open_file("ordered", NEW);
    OK(MPI_File_write_ordered(file, mine, rank, MPI_CHAR, IGNORED));
    FAILS(MPI_File_write_ordered(file, mine, rank == 2 ? -1 : rank, MPI_CHAR, IGNORED), COUNT);
    OK(MPI_File_write_ordered_begin(file, mine, rank, MPI_CHAR));
    OK(MPI_File_write_ordered_end(file, mine, &status) || count_of(&status, MPI_CHAR) != rank);
    OK(MPI_File_seek_shared(file, -6, MPI_SEEK_CUR));
    OK(MPI_File_read_ordered(file, found, rank, MPI_CHAR, IGNORED) || strcmp(found, mine));
    OK(MPI_File_close(&file));

    file = open_file("ordered", MPI_MODE_WRONLY | MPI_MODE_APPEND);
    if (rank == 2) OK(MPI_File_write_shared(file, "!", 1, MPI_CHAR, IGNORED));
    OK(MPI_File_close(&file));
}

static void sequential_files(void) {
    MPI_File file;
    MPI_Offset displacement;
    MPI_Datatype unit, tile;
    char found[RANKS + 2] = {0}, representation[MPI_MAX_DATAREP_STRING];
    FAILS(try_open("ordered", MPI_MODE_RDWR | MPI_MODE_SEQUENTIAL, &file), AMODE);
    file = open_file("ordered", MPI_MODE_RDONLY);
    FAILS(view(file, MPI_DISPLACEMENT_CURRENT, MPI_CHAR, MPI_CHAR), ARG);
    OK(MPI_File_close(&file));

    file = open_file("ordered", MPI_MODE_RDONLY | MPI_MODE_SEQUENTIAL);
    FAILS(MPI_File_read_at_all(file, 0, found, 1, MPI_CHAR, IGNORED), UNSUPPORTED_OPERATION);
    FAILS(MPI_File_read(file, found, 1, MPI_CHAR, IGNORED), UNSUPPORTED_OPERATION);
    FAILS(MPI_File_seek(file, 0, MPI_SEEK_SET), UNSUPPORTED_OPERATION);
    FAILS(view(file, 0, MPI_CHAR, MPI_CHAR), ARG);
    if (rank == 3) OK(MPI_File_read_shared(file, found, 5, MPI_CHAR, IGNORED) || strcmp(found, "12233"));
    OK(view(file, MPI_DISPLACEMENT_CURRENT, MPI_CHAR, MPI_CHAR));
    OK(MPI_File_get_view(file, &displacement, &unit, &tile, representation) || displacement != 5);
    OK(MPI_File_read_ordered_begin(file, found, 1, MPI_CHAR));
    OK(MPI_File_read_ordered_end(file, found, IGNORED) || found[0] != "3122"[rank]);
    OK(MPI_File_close(&file));
}

/* As in HDF5 with H5FD_MPIO_INDIVIDUAL_IO, only changes of view are between writes and reads. */
static void a_new_view_shows_what_was_written_through_the_last(void) {
    MPI_File file = open_file("viewed", NEW);
    for (int turn = 0; turn < 3; turn++) {
        int mine = turn * RANKS + rank + 1, found[RANKS] = {0};
        OK(view(file, 8 + rank * sizeof mine, MPI_BYTE, MPI_BYTE));
        OK(MPI_File_write_at(file, 0, &mine, 1, MPI_INT, IGNORED) || view(file, 0, MPI_BYTE, MPI_BYTE));
        OK(MPI_File_read_at(file, 8, found, RANKS, MPI_INT, IGNORED));
        for (int i = 0; i < RANKS; i++) CHECK(found[i] == turn * RANKS + i + 1);
    }
    OK(MPI_File_close(&file));
}

int main(int count, char **arguments) {
    begin();
    prefix = arguments[1];
    every_record_gets_a_place_of_its_own();
    ordered_calls();
    sequential_files();
    a_new_view_shows_what_was_written_through_the_last();
    return MPI_Finalize();
}
