// Saves and syncs a file. Its error handler does what the argument says: "throws", or "closes" the file.
// The ranks then tell each other whether all went well.
#define OMPI_SKIP_MPICXX
#define MPICH_SKIP_MPICXX
#include <mpi.h>

#include <cstdio>

static MPI_File file;
static int has_failed;

static void throws(MPI_File *, int *code, ...) { throw *code; }

static void closes(MPI_File *, int *, ...) {
    if (!has_failed++) MPI_File_close(&file);
}

int main(int count, char **words) {
    int rank;
    MPI_Errhandler handler;
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_File_create_errhandler(*words[1] == 't' ? throws : closes, &handler);
    MPI_File_open(MPI_COMM_WORLD, "rst", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
    MPI_File_set_errhandler(file, handler);
    try {
        MPI_File_write_at(file, rank, "n", 1, MPI_CHAR, MPI_STATUS_IGNORE);
        MPI_File_sync(file);
    } catch (int) {
        has_failed = true;
    }
    MPI_Allreduce(MPI_IN_PLACE, &has_failed, 1, MPI_INT, MPI_LOR, MPI_COMM_WORLD);
    std::printf("%d save %s\n", rank, has_failed ? "failed" : "ok");
    try {
        if (file != MPI_FILE_NULL) MPI_File_close(&file);
    } catch (int) {
        // Sheaf commits no file whose sync has failed.
        if (!has_failed) throw;
        std::printf("%d close failed\n", rank);
    }
    return MPI_Finalize();
}
