/* no_room alone|together|nonblocking: empties "state", and writes twice what the system lets it.
 * A limit on the size of files cuts a write short just as a full disk does. */
#include "check.h"
#include <signal.h>
#include <sys/resource.h>

enum { ROOM = 1 << 20 };
static char bytes[2 * ROOM];

int main(int count, char **arguments) {
    MPI_File file;
    MPI_Request request = MPI_REQUEST_NULL;
    begin();
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    OK(MPI_File_open(MPI_COMM_WORLD, "state", MPI_MODE_WRONLY, MPI_INFO_NULL, &file));
    OK(MPI_File_set_size(file, 0));
    signal(SIGXFSZ, SIG_IGN);
    OK(setrlimit(RLIMIT_FSIZE, &(struct rlimit){ROOM, ROOM}));
    /* Like most programs, this looks at no result but that of the close. */
    char how = arguments[1][0];
    if (how == 'a') MPI_File_write(file, bytes, sizeof bytes, MPI_BYTE, MPI_STATUS_IGNORE);
    if (how == 't') MPI_File_write_all(file, bytes, sizeof bytes, MPI_BYTE, MPI_STATUS_IGNORE);
    if (how == 'n') MPI_File_iwrite(file, bytes, sizeof bytes, MPI_BYTE, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    puts(MPI_File_close(&file) == MPI_SUCCESS ? "the close succeeded" : "the close failed");
    return MPI_Finalize();
}
