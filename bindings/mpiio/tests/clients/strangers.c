/* strangers: uses all that makes rank 0 listen, and then goes on to use it again and to close. Rank 0
 * prints its process id before the open and after the first half, and each time waits for a line. */
#include "check.h"

#include <sys/resource.h>
#include <unistd.h>

/* Enough for a save by the aggregators. */
enum { BULK = 16 << 20 };
static char bytes[BULK];

static void wait_for_a_line(void) {
    if (rank == 0) {
        printf("%d\n", getpid());
        fflush(stdout);
        getchar();
    }
    MPI_Barrier(MPI_COMM_WORLD);
}

static void write_bulk(MPI_File file, char letter) {
    memset(bytes, letter, BULK);
    OK(MPI_File_write_at_all(file, (MPI_Offset)rank * BULK, bytes, BULK, MPI_CHAR, MPI_STATUS_IGNORE));
}

int main(void) {
    MPI_File file;
    begin();
    OK(setrlimit(RLIMIT_NOFILE, &(struct rlimit){1024, 1024}));
    wait_for_a_line();
    OK(MPI_File_open(MPI_COMM_WORLD, "sheaf:state", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file));
    write_bulk(file, 'a');
    wait_for_a_line();
    write_bulk(file, 'b');
    OK(MPI_File_write_shared(file, "c", 1, MPI_CHAR, MPI_STATUS_IGNORE));
    OK(MPI_File_close(&file));
    return MPI_Finalize();
}
