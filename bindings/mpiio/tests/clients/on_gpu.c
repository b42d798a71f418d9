/* Gives MPI-IO buffers that are on a GPU. Each such call must fail, and the file must stay usable. */
#include "stand_in.h"

#include <mpi.h>
#include <string.h>

static int is_refused(int code) { return MPI_Error_class(code, &code), code == MPI_ERR_ARG; }

int main(int count, char **words) {
    char text[8] = "on host", found[8];
    MPI_File file;
    MPI_Request request;
    int rank;
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    char *on_gpu = stand_in_allocate(ON_DEVICE), *managed = strcpy(stand_in_allocate(MANAGED), text);

    CHECK(!MPI_File_open(MPI_COMM_WORLD, words[1], MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file));
    CHECK(!MPI_File_write_at_all(file, 8 * rank, managed, 8, MPI_CHAR, MPI_STATUS_IGNORE));
    CHECK(is_refused(MPI_File_read_at(file, 8 * rank, on_gpu, 8, MPI_CHAR, MPI_STATUS_IGNORE)));
    CHECK(is_refused(MPI_File_read_at_all(file, 8 * rank, on_gpu, 8, MPI_CHAR, MPI_STATUS_IGNORE)));
    CHECK(!MPI_File_read_at_all(file, 8 * rank, found, 8, MPI_CHAR, MPI_STATUS_IGNORE) && !strcmp(found, text));
    CHECK(!MPI_File_close(&file));

    CHECK(!MPI_File_open(MPI_COMM_WORLD, words[1], MPI_MODE_RDWR, MPI_INFO_NULL, &file));
    CHECK(is_refused(MPI_File_write_at(file, 8 * rank, on_gpu, 8, MPI_CHAR, MPI_STATUS_IGNORE)));
    CHECK(is_refused(MPI_File_iwrite_at(file, 8 * rank, on_gpu, 8, MPI_CHAR, &request)));
    CHECK(is_refused(MPI_File_write_at_all(file, 8 * rank, rank ? on_gpu : text, 8, MPI_CHAR, MPI_STATUS_IGNORE)));
    MPI_File_close(&file);
    return MPI_Finalize();
}
