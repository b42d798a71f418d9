/* path_writer PATH LETTER START LENGTH: the ranks fill that range with the letter, and say how that
 * went. If WAIT is set, rank 0 first prints its process, and waits for a line before it closes.
 * With SYNC the ranks sync before that. With APART each opens the file by itself, and
 * with ONLY=RANK just that one does. */
#include "check.h"
#include <stdlib.h>
#include <unistd.h>

static const char *name_of(int code) {
    MPI_Error_class(code, &code);
    return code == MPI_SUCCESS           ? "success"
           : code == MPI_ERR_FILE_IN_USE ? "in-use"
           : code == MPI_ERR_NO_SPACE    ? "no-space"
           : code == MPI_ERR_ACCESS      ? "access"
                                         : "other";
}

int main(int count, char **arguments) {
    begin();
    int ranks;
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    long start = atol(arguments[3]), each = atol(arguments[4]) / ranks;
    char *bytes = memset(malloc(each + 1), arguments[2][0], each);
    if (getenv("ONLY") && rank != atoi(getenv("ONLY"))) {
        if (getenv("WAIT")) MPI_Barrier(MPI_COMM_WORLD), MPI_Barrier(MPI_COMM_WORLD);
        return MPI_Finalize();
    }
    MPI_File file;
    int mode = MPI_MODE_CREATE | MPI_MODE_WRONLY;
    int code = MPI_File_open(getenv("APART") ? MPI_COMM_SELF : MPI_COMM_WORLD, arguments[1], mode, MPI_INFO_NULL, &file);
    if (code == MPI_SUCCESS) {
        MPI_File_write_at_all(file, start + rank * each, bytes, each, MPI_BYTE, MPI_STATUS_IGNORE);
        if (getenv("SYNC")) MPI_File_sync(file);
        /* No rank writes in place, after another's close. */
        if (getenv("APART") && !getenv("ONLY")) MPI_Barrier(MPI_COMM_WORLD);
        if (getenv("APART") && getenv("WAIT")) MPI_Barrier(MPI_COMM_WORLD);
        if (rank == 0 && getenv("WAIT")) {
            printf("%d\n", getpid());
            fflush(stdout);
            getchar();
        }
        if (getenv("APART") && getenv("WAIT")) MPI_Barrier(MPI_COMM_WORLD);
        code = MPI_File_close(&file);
    }
    /* One write, so that the ranks' lines do not mix. */
    dprintf(STDOUT_FILENO, "%s\n", name_of(code));
    return MPI_Finalize();
}
