/* dropped MODE GATE1 GATE2   After GATE1 the ranks write "n" with MPI_File_iwrite_at_all, and wait. After GATE2 they read it back.
 * MODE is "keep", or "scratch" for MPI_MODE_DELETE_ON_CLOSE. */
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static int rank;

static void pass(const char *gate) {
    char ready[4200];
    MPI_Barrier(MPI_COMM_WORLD);
    sprintf(ready, "%s.ready", gate);
    fclose(fopen(ready, "w"));
    while (access(gate, F_OK) != 0) usleep(10000);
}

static int say(const char *verb, int code) {
    dprintf(1, "%d %s %s\n", rank, verb, code ? "ERR" : "ok");
    return code;
}

int main(int count, char **words) {
    char cells[65] = {0};
    MPI_File file;
    MPI_Request request;
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    int mode = MPI_MODE_RDWR | (strcmp(words[1], "scratch") == 0 ? MPI_MODE_DELETE_ON_CLOSE : 0);
    say("open", MPI_File_open(MPI_COMM_WORLD, "rst", mode, MPI_INFO_NULL, &file));
    pass(words[2]);
    memset(cells, 'n', 64);
    if (!say("start", MPI_File_iwrite_at_all(file, 64 * rank, cells, 64, MPI_BYTE, &request)))
        say("wait", MPI_Wait(&request, MPI_STATUS_IGNORE));
    pass(words[3]);
    if (!say("read", MPI_File_read_at(file, 64 * rank, cells, 64, MPI_BYTE, MPI_STATUS_IGNORE)))
        dprintf(1, "%d got %c\n", rank, cells[0]);
    say("close", MPI_File_close(&file));
    return MPI_Finalize();
}
