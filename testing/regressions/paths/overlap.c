/* overlap CASE GATE   After GATE both ranks start a collective write, pass a message, and only then wait for the write.
 *   relay    rank 0 starts its write once rank 1 has said that it has started its own
 *   header   rank 0 has written a header before GATE, and the message is an MPI_Allreduce
 *   reading  as header, but the call is a read */
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
int main(int count, char **words) {
    static char cells[64];
    char ready[4200];
    int rank, token = 0, is_relay = strcmp(words[1], "relay") == 0;
    MPI_File file;
    MPI_Datatype every_other;
    MPI_Request request;
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_File_open(MPI_COMM_WORLD, "rst", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
    /* The rival must not save while a slow rank is still in the open. */
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) {
        if (!is_relay) MPI_File_write_at(file, 0, "header", 6, MPI_BYTE, MPI_STATUS_IGNORE);
        sprintf(ready, "%s.ready", words[2]);
        fclose(fopen(ready, "w"));
    }
    while (access(words[2], F_OK) != 0) usleep(10000);
    MPI_Type_create_resized(MPI_BYTE, 0, 2, &every_other);
    MPI_Type_commit(&every_other);
    MPI_File_set_view(file, 8 + rank, MPI_BYTE, every_other, "native", MPI_INFO_NULL);
    if (is_relay && rank == 0) MPI_Recv(&token, 1, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    int code = strcmp(words[1], "reading") == 0 ? MPI_File_iread_all(file, cells, 64, MPI_BYTE, &request)
                                                : MPI_File_iwrite_all(file, cells, 64, MPI_BYTE, &request);
    if (is_relay && rank == 1) MPI_Send(&token, 1, MPI_INT, 0, 0, MPI_COMM_WORLD);
    if (!is_relay) MPI_Allreduce(MPI_IN_PLACE, &token, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    if (code == MPI_SUCCESS) MPI_Wait(&request, MPI_STATUS_IGNORE);
    printf("%d close %s\n", rank, MPI_File_close(&file) == MPI_SUCCESS ? "ok" : "failed");
    fflush(stdout);
    return MPI_Finalize();
}
