/* regrid PATH write|read ROWS WIDTH CUT...: each rank moves the columns between two cuts of an array of 8-byte
 * numbers, in one collective call. After a read it prints how many bytes the call has read from files on each rank,
 * or "damaged" if it has failed with MPI_ERR_IO. */
#include "rules.h"

static long long bytes_read(void) {
    long long count;
    FILE *io = fopen("/proc/self/io", "r");
    CHECK(io && fscanf(io, "rchar: %lld", &count) == 1 && !fclose(io));
    return count;
}

int main(int words, char **arguments) {
    begin();
    CHECK(words > 6 + rank);
    prefix = arguments[1];
    int writes = !strcmp(arguments[2], "write"), rows = atoi(arguments[3]), width = atoi(arguments[4]);
    int first = atoi(arguments[5 + rank]), own = atoi(arguments[6 + rank]) - first, count = rows * own;
    MPI_Datatype columns = MPI_LONG_LONG;
    if (own) MPI_Type_vector(rows, own, width, MPI_LONG_LONG, &columns), columns = committed(columns);
    long long *values = calloc(count + 1, sizeof *values);
    for (int i = 0; writes && i < count; i++) values[i] = (long long)(i / own) * width + first + i % own;
    MPI_File file = open_file("", writes ? NEW : MPI_MODE_RDONLY);
    OK(view(file, 8 * first, MPI_LONG_LONG, columns));
    MPI_Status status;
    long long before = bytes_read();
    int error = writes ? MPI_File_write_all(file, values, count, MPI_LONG_LONG, &status)
                       : MPI_File_read_all(file, values, count, MPI_LONG_LONG, &status);
    long long fetched = error ? -1 : bytes_read() - before, all[words];
    CHECK(error ? error == MPI_ERR_IO && !writes : count_of(&status, MPI_LONG_LONG) == count);
    CHECK(!values[count]);
    for (int i = 0; !error && i < count; i++) CHECK(values[i] == (long long)(i / own) * width + first + i % own);
    OK(MPI_File_close(&file) || MPI_Gather(&fetched, 1, MPI_LONG_LONG, all, 1, MPI_LONG_LONG, 0, WORLD));
    for (int other = 0; !writes && rank == 0 && other < words - 6; other++)
        all[other] < 0 ? puts("damaged") : printf("%lld\n", all[other]);
    return MPI_Finalize();
}
