/* late_collective FORM GATE   Rank 0 writes a header. After GATE all ranks make a collective write, blocking or nonblocking. */
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
int main(int count, char **words) {
    static char cells[64];
    char ready[4200];
    int rank;
    MPI_File file;
    MPI_Datatype every_other;
    MPI_Request request;
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_File_open(MPI_COMM_WORLD, "rst", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
    if (rank == 0) {
        MPI_File_write_at(file, 0, "header", 6, MPI_BYTE, MPI_STATUS_IGNORE);
        sprintf(ready, "%s.ready", words[2]);
        fclose(fopen(ready, "w"));
    }
    while (access(words[2], F_OK) != 0) usleep(10000);
    MPI_Type_create_resized(MPI_BYTE, 0, 2, &every_other);
    MPI_Type_commit(&every_other);
    MPI_File_set_view(file, 8 + rank, MPI_BYTE, every_other, "native", MPI_INFO_NULL);
    if (strcmp(words[1], "blocking") == 0) MPI_File_write_all(file, cells, 64, MPI_BYTE, MPI_STATUS_IGNORE);
    else if (MPI_File_iwrite_all(file, cells, 64, MPI_BYTE, &request) == MPI_SUCCESS) MPI_Wait(&request, MPI_STATUS_IGNORE);
    printf("%d close %s\n", rank, MPI_File_close(&file) == MPI_SUCCESS ? "ok" : "failed");
    fflush(stdout);
    return MPI_Finalize();
}
