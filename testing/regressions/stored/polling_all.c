/* Polls a nonblocking collective write for 20 s at most, with each of MPI 4.1's calls for a list of requests. Prints those that saw no end.
 * With a second argument it polls with MPI_Request_get_status instead. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

enum { ALL, ANY, SOME, ONE };

static int has_ended(MPI_Request request, int how) {
    int found = 0, index;
    MPI_Status status;
    if (how == ALL) MPI_Request_get_status_all(1, &request, &found, &status);
    if (how == ANY) MPI_Request_get_status_any(1, &request, &index, &found, &status);
    if (how == SOME) MPI_Request_get_status_some(1, &request, &found, &index, &status);
    if (how == ONE) MPI_Request_get_status(request, &found, &status);
    return found;
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    int rank, seen[ONE] = {0};
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_File file;
    if (MPI_File_open(MPI_COMM_WORLD, argv[1], MPI_MODE_RDWR | MPI_MODE_CREATE, MPI_INFO_NULL, &file)) return 2;
    MPI_Request request;
    if (MPI_File_iwrite_at_all(file, rank * sizeof rank, &rank, 1, MPI_INT, &request)) return 2;
    for (double end = MPI_Wtime() + 20; !(seen[ALL] && seen[ANY] && seen[SOME]) && MPI_Wtime() < end; usleep(1000))
        for (int how = ALL; how < ONE; how++) seen[how] |= has_ended(request, argc > 2 ? ONE : how);
    if (MPI_Wait(&request, MPI_STATUS_IGNORE) || MPI_File_close(&file)) return 2;
    printf("%s%s%s\n", seen[ALL] ? "" : " all", seen[ANY] ? "" : " any", seen[SOME] ? "" : " some");
    return MPI_Finalize();
}
