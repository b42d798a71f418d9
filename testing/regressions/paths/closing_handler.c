/* closing_handler FILE   Makes calls that fail on FILE, each on a new handle. The error handler closes that.
 * Prints "ok" for each call that has failed and called the handler once, with a file if it has one. */
#include <mpi.h>
#include <stdio.h>
#include <string.h>

static MPI_File file;
static int rank, calls, has_got_file;

static void close_it(MPI_File *given, int *code, ...) {
    calls++;
    has_got_file = *given != MPI_FILE_NULL;
    if (file != MPI_FILE_NULL) MPI_File_close(&file);
}

static void judge(const char *name, int code, int has_file) {
    int is_right = code != MPI_SUCCESS && calls == 1 && has_got_file == has_file && file == MPI_FILE_NULL;
    dprintf(1, "%d %s %s\n", rank, name, is_right ? "ok" : "ERR");
    calls = 0;
}

#define FAIL(name, ...)                                                             \
    MPI_File_open(MPI_COMM_WORLD, words[1], MPI_MODE_RDWR, MPI_INFO_NULL, &file);   \
    MPI_File_set_errhandler(file, handler);                                         \
    judge(#name, MPI_File_##name(file, __VA_ARGS__), 1)

int main(int count, char **words) {
    MPI_Errhandler handler;
    MPI_Request request;
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_File_open(MPI_COMM_WORLD, words[1], MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
    MPI_File_write_at(file, rank, "n", 1, MPI_CHAR, MPI_STATUS_IGNORE);
    MPI_File_close(&file);
    MPI_File_create_errhandler(close_it, &handler);

    FAIL(set_size, -1);
    FAIL(set_view, 0, MPI_CHAR, MPI_CHAR, "unknown", MPI_INFO_NULL);
    FAIL(write_ordered, "n", -1, MPI_CHAR, MPI_STATUS_IGNORE);
    FAIL(write_shared, "n", -1, MPI_CHAR, MPI_STATUS_IGNORE);
    FAIL(write_all_begin, "n", -1, MPI_CHAR);
    FAIL(iwrite, "n", -1, MPI_CHAR, &request);
    FAIL(iwrite_all, "n", -1, MPI_CHAR, &request);
    FAIL(read_at_all, 0, &count, -1, MPI_CHAR, MPI_STATUS_IGNORE);

    MPI_File_set_errhandler(MPI_FILE_NULL, handler);
    /* No file has this name. */
    strcpy(strchr(words[1], '\0') - 1, "x");
    judge("open", MPI_File_open(MPI_COMM_WORLD, words[1], MPI_MODE_RDONLY, MPI_INFO_NULL, &file), 0);
    judge("delete", MPI_File_delete(words[1], MPI_INFO_NULL), 0);
    return MPI_Finalize();
}
