/* Writes the first half of each 128 bytes of "rst", in one nonblocking collective call. Each rank has a part of the file. */
#include <mpi.h>
#include <stdio.h>
#include <string.h>

int main(int count, char **words) {
    enum { PIECE = 64, EACH = 4096 };
    static char bytes[EACH];
    int rank;
    MPI_File file;
    MPI_Request request;
    MPI_Datatype piece, tile;
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Type_contiguous(PIECE, MPI_BYTE, &piece);
    MPI_Type_create_resized(piece, 0, 2 * PIECE, &tile);
    MPI_Type_commit(&tile);
    memset(bytes, 'a', EACH);
    int failed = MPI_File_open(MPI_COMM_WORLD, "rst", MPI_MODE_RDWR, MPI_INFO_NULL, &file) ||
                 MPI_File_set_view(file, 2 * rank * EACH, MPI_BYTE, tile, "native", MPI_INFO_NULL) ||
                 MPI_File_iwrite_all(file, bytes, EACH, MPI_BYTE, &request) || MPI_Wait(&request, MPI_STATUS_IGNORE);
    dprintf(1, "%d write %s\n", rank, failed ? "ERR" : "ok");
    dprintf(1, "%d close %s\n", rank, MPI_File_close(&file) ? "ERR" : "ok");
    return MPI_Finalize();
}
