/* Starts a nonblocking collective write to "sheaf:f" when malloc has nothing at all left to give. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <unistd.h>

int main(int count, char **words) {
    MPI_File file;
    MPI_Request request;
    struct rlimit usual;
    MPI_Init(&count, &words);
    if (MPI_File_open(MPI_COMM_WORLD, "sheaf:f", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file)) return 1;
    dprintf(1, "0 open ok\n");
    getrlimit(RLIMIT_AS, &usual);
    setrlimit(RLIMIT_AS, &(struct rlimit){0, usual.rlim_max});
    static void *volatile taken;
    for (size_t size = 4096; size > 0; size -= 8)
        while ((taken = malloc(size))) continue;
    int code = MPI_File_iwrite_at_all(file, 0, "a", 1, MPI_BYTE, &request);
    setrlimit(RLIMIT_AS, &usual);
    if (code == MPI_SUCCESS) MPI_Wait(&request, MPI_STATUS_IGNORE);
    MPI_File_close(&file);
    return MPI_Finalize();
}
