/* A parent starts workers in turn, each of which saves "rst" anew: respawn PLANS WORDS..., where the words start a worker.
 * In PLANS, a capital is a worker that writes 4 bytes of it and is killed, and a small letter one that writes 16 and closes. */
#include <mpi.h>
#include <ctype.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(int count, char **words) {
    MPI_Comm parent, worker;
    MPI_Init(&count, &words);
    MPI_Comm_get_parent(&parent);
    if (parent == MPI_COMM_NULL) {
        char plan[2] = "", *arguments[16] = {0};
        memcpy(arguments, words + 2, (count - 2) * sizeof *words);
        arguments[count - 2] = plan;
        for (char *next = words[1]; (*plan = *next); next++) {
            MPI_Comm_spawn("env", arguments, 1, MPI_INFO_NULL, 0, MPI_COMM_SELF, &worker, MPI_ERRCODES_IGNORE);
            MPI_Comm_disconnect(&worker);
            for (int tries = 0; tries < 1000 && unlink("done"); tries++) usleep(10000);
            usleep(300000);
        }
        dprintf(1, "0 parent ok\n");
        return MPI_Finalize();
    }
    MPI_Comm_disconnect(&parent);
    MPI_File file;
    char bytes[16], letter = *words[1];
    memset(bytes, letter, sizeof bytes);
    int failed = MPI_File_open(MPI_COMM_WORLD, "rst", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
    failed |= MPI_File_set_size(file, 0);
    failed |= MPI_File_write_at(file, 0, bytes, isupper(letter) ? 4 : 16, MPI_BYTE, MPI_STATUS_IGNORE);
    if (islower(letter)) failed |= MPI_File_close(&file);
    dprintf(1, "0 worker %s\n", failed ? "ERR" : "ok");
    fclose(fopen("done", "w"));
    if (isupper(letter)) raise(SIGKILL);
    return MPI_Finalize();
}
