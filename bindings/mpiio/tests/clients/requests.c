/* Nonblocking and split calls. Each form writes or reads one row of a table of the numbers from 0. */
#include "check.h"

enum { WIDTH = 3, ROWS = 6 };
#define AT(row) file, (row) * WIDTH
#define OUT(row) mine[row], WIDTH, MPI_INT
#define IN(row) found[row], WIDTH, MPI_INT

static int mine[ROWS][WIDTH], found[ROWS][WIDTH];
static MPI_File file;

static int count_of(MPI_Status *status) {
    int count, is_cancelled;
    OK(MPI_Test_cancelled(status, &is_cancelled) || is_cancelled);
    OK(MPI_Get_count(status, MPI_INT, &count));
    return count;
}

/* Each rank sees only its own columns, and the pointer is at the start. */
static void set_view(void) {
    MPI_Datatype tile;
    MPI_Type_create_subarray(1, (int[]){RANKS * WIDTH}, (int[]){WIDTH}, (int[]){rank * WIDTH},
                             MPI_ORDER_C, MPI_INT, &tile);
    MPI_Type_commit(&tile);
    OK(MPI_File_set_view(file, 0, MPI_INT, tile, "native", MPI_INFO_NULL));
    MPI_Type_free(&tile);
}

static void write_rows(void) {
    MPI_Request requests[4];
    MPI_Status statuses[ROWS];
    OK(MPI_File_iwrite(file, OUT(0), &requests[0]));
    OK(MPI_File_iwrite_at(AT(3), OUT(3), &requests[1]));
    /* Each rank starts its collective calls only when the one before it has got past its own. */
    if (rank > 0) MPI_Recv(NULL, 0, MPI_INT, rank - 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    OK(MPI_File_iwrite_all(file, OUT(1), &requests[2]));
    OK(MPI_File_iwrite_at_all(AT(4), OUT(4), &requests[3]));
    if (rank < RANKS - 1) MPI_Send(NULL, 0, MPI_INT, rank + 1, 0, MPI_COMM_WORLD);
    OK(MPI_Waitall(4, requests, statuses));
    OK(MPI_File_write_all_begin(file, OUT(2)));
    OK(MPI_File_write_all_end(file, mine[2], &statuses[4]));
    OK(MPI_File_write_at_all_begin(AT(5), OUT(5)));
    OK(MPI_File_write_at_all_end(file, mine[5], &statuses[5]));
    for (int row = 0; row < ROWS; row++) CHECK(count_of(&statuses[row]) == WIDTH);
}

static void read_rows(void) {
    MPI_Request requests[4];
    MPI_Status statuses[ROWS];
    OK(MPI_File_read_all_begin(file, IN(0)));
    OK(MPI_File_read_all_end(file, found[0], &statuses[4]));
    OK(MPI_File_read_at_all_begin(AT(3), IN(3)));
    OK(MPI_File_read_at_all_end(file, found[3], &statuses[5]));
    OK(MPI_File_iread(file, IN(1), &requests[0]));
    OK(MPI_File_iread_at(AT(4), IN(4), &requests[1]));
    OK(MPI_File_iread_all(file, IN(2), &requests[2]));
    OK(MPI_File_iread_at_all(AT(5), IN(5), &requests[3]));
    for (int is_done = 0; !is_done;) OK(MPI_Testall(4, requests, &is_done, statuses));
    for (int row = 0; row < ROWS; row++) CHECK(count_of(&statuses[row]) == WIDTH);
    CHECK(memcmp(found, mine, sizeof mine) == 0);
}

static void ends_and_mistakes(void) {
    MPI_Request request;
    MPI_Status status;
    OK(MPI_File_iread_at(file, ROWS * WIDTH - 1, IN(0), &request) || MPI_Wait(&request, &status));
    CHECK(count_of(&status) == 1 && request == MPI_REQUEST_NULL);
    CHECK(MPI_File_iwrite_at(AT(-1), OUT(0), &request) == MPI_ERR_ARG);
    CHECK(request == MPI_REQUEST_NULL);

    CHECK(MPI_File_write_at_all_begin(AT(rank == 2 ? -1 : 0), OUT(1)) == MPI_ERR_ARG);
    CHECK(MPI_File_write_at_all_end(file, mine[1], &status) == MPI_ERR_IO);
    OK(MPI_File_read_at_all_begin(AT(0), IN(0)));
    CHECK(MPI_File_write_at_all_begin(AT(0), OUT(1)) == MPI_ERR_IO);
    OK(MPI_File_read_at_all_end(file, found[0], MPI_STATUS_IGNORE));
}

int main(void) {
    begin();
    for (int cell = 0; cell < ROWS * WIDTH; cell++)
        mine[cell / WIDTH][cell % WIDTH] = (cell / WIDTH * RANKS + rank) * WIDTH + cell % WIDTH;
    int mode = MPI_MODE_CREATE | MPI_MODE_RDWR;
    OK(MPI_File_open(MPI_COMM_WORLD, "sheaf:rows", mode, MPI_INFO_NULL, &file));
    set_view();
    write_rows();
    OK(MPI_File_sync(file) || MPI_Barrier(MPI_COMM_WORLD) || MPI_File_sync(file));
    set_view();
    read_rows();
    ends_and_mistakes();
    OK(MPI_File_close(&file));
    return MPI_Finalize();
}
