/* columns PATH COUNT [blocking|independent]: each rank writes and reads a column of 8-byte numbers,
 * by default in a nonblocking collective call. Prints the seconds from open to close of each. */
#include "rules.h"

static double move(const char *how, int writes, long long *values, int count, MPI_Datatype column) {
    MPI_Request request = MPI_REQUEST_NULL;
    MPI_Barrier(WORLD);
    double start = MPI_Wtime();
    MPI_File file = open_file("", writes ? NEW : MPI_MODE_RDONLY);
    OK(view(file, 0, MPI_LONG_LONG, column));
#define MOVE(write, read, last) OK(writes ? write(file, values, count, MPI_LONG_LONG, last)        \
                                          : read(file, values, count, MPI_LONG_LONG, last))
    if (!strcmp(how, "blocking")) MOVE(MPI_File_write_all, MPI_File_read_all, IGNORED);
    else if (!strcmp(how, "independent")) MOVE(MPI_File_write, MPI_File_read, IGNORED);
    else MOVE(MPI_File_iwrite_all, MPI_File_iread_all, &request);
    OK(MPI_Wait(&request, IGNORED) || (writes && MPI_File_sync(file)) || MPI_File_close(&file));
    return MPI_Wtime() - start;
}

int main(int words, char **arguments) {
    begin();
    prefix = arguments[1];
    const char *how = words > 3 ? arguments[3] : "";
    int ranks, count = atoi(arguments[2]);
    MPI_Datatype column;
    MPI_Comm_size(WORLD, &ranks);
    MPI_Type_create_subarray(1, &ranks, (int[]){1}, &rank, MPI_ORDER_C, MPI_LONG_LONG, &column);
    column = committed(column);
    long long *values = malloc(count * sizeof *values);
    for (int i = 0; i < count; i++) values[i] = (long long)i * ranks + rank;
    double writing = move(how, 1, values, count, column);
    memset(values, 0, count * sizeof *values);
    double reading = move(how, 0, values, count, column);
    for (int i = 0; i < count; i++) CHECK(values[i] == (long long)i * ranks + rank);
    if (rank == 0) printf("write %.3f read %.3f\n", writing, reading);
    return MPI_Finalize();
}
