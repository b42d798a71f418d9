/* counting_handler FILE   Makes calls on FILE that MPI refuses. Prints "ok" for each that has called the error handler once, with its file.
 * With -DBINDINGS the handler is made through MPI's C++ bindings. */
#include <mpi.h>
#include <stdio.h>

static MPI_File file = MPI_FILE_NULL;
static int calls, has_right_file;

#ifdef BINDINGS
static void count_call(MPI::File &given, int *, ...) {
    calls++;
    has_right_file = static_cast<MPI_File>(given) == file;
}
#else
static void count_call(MPI_File *given, int *, ...) {
    calls++;
    has_right_file = *given == file;
}
#endif

static void judge(const char *name) {
    dprintf(1, "0 %s %s\n", name, calls != 1 ? "ERR_not_called" : has_right_file ? "ok" : "ERR_wrong_file");
    calls = 0;
}

int main(int count, char **words) {
    MPI_Errhandler handler;
    MPI_Init(&count, &words);
#ifdef BINDINGS
    handler = MPI::File::Create_errhandler(count_call);
#else
    MPI_File_create_errhandler(count_call, &handler);
#endif
    MPI_File_open(MPI_COMM_WORLD, words[1], MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
    MPI_File_set_errhandler(file, handler);
    MPI_File_read_at(file, 0, &count, 1, MPI_INT, MPI_STATUS_IGNORE);
    judge("read");
    MPI_File_set_size(file, -1);
    judge("resize");
    MPI_File_write_at(file, -1, &count, 1, MPI_INT, MPI_STATUS_IGNORE);
    judge("write");
    MPI_File_close(&file);

    MPI_File_set_errhandler(MPI_FILE_NULL, handler);
    MPI_File_open(MPI_COMM_WORLD, "../missing", MPI_MODE_RDONLY, MPI_INFO_NULL, &file);
    judge("open_elsewhere");
    return MPI_Finalize();
}
