/* closes PATH HOW LETTER OFFSET: each rank writes the letter at OFFSET plus its rank.
 *
 * together  all ranks open the file, and close it
 * apart     each rank opens it by itself, and they close one after the other
 * at-once   as apart, but all close at the same moment
 * header    as together, after rank 0 has put "H" at offset 0 through a handle that it never closes
 *
 * With DIE=synced the job is killed when all have synced, and with DIE=closed when the first has closed. */
#include "check.h"
#include <signal.h>
#include <stdlib.h>

static MPI_File open_on(MPI_Comm comm, const char *path) {
    MPI_File file;
    OK(MPI_File_open(comm, path, MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file));
    return file;
}

static void meet_and_die_if(const char *moment) {
    MPI_Barrier(MPI_COMM_WORLD);
    if (getenv("DIE") && strcmp(getenv("DIE"), moment) == 0) raise(SIGKILL);
}

int main(int count, char **arguments) {
    begin();
    int ranks;
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    const char *path = arguments[1], *how = arguments[2];
    int is_in_turn = strcmp(how, "apart") == 0;
    int is_apart = is_in_turn || strcmp(how, "at-once") == 0;
    if (strcmp(how, "header") == 0 && rank == 0)
        OK(MPI_File_write_at(open_on(MPI_COMM_SELF, path), 0, "H", 1, MPI_CHAR, MPI_STATUS_IGNORE));
    MPI_Barrier(MPI_COMM_WORLD);

    MPI_File file = open_on(is_apart ? MPI_COMM_SELF : MPI_COMM_WORLD, path);
    MPI_Barrier(MPI_COMM_WORLD);
    for (int turn = 0; turn < (is_in_turn ? ranks : 1); turn++) {
        int acts = !is_in_turn || turn == rank;
        if (acts) {
            MPI_Offset offset = atol(arguments[4]) + rank;
            OK(MPI_File_write_at(file, offset, arguments[3], 1, MPI_CHAR, MPI_STATUS_IGNORE));
            OK(MPI_File_sync(file));
        }
        meet_and_die_if("synced");
        if (acts) OK(MPI_File_close(&file));
        meet_and_die_if("closed");
    }
    return MPI_Finalize();
}
