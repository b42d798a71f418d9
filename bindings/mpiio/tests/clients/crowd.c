/* crowd MIB: each rank moves MIB at a time, mostly by itself, in every way that takes buffers.
 * Rank 0 prints all the ranks' process ids, and starts when its standard input says so. */
#include "check.h"
#include <stdlib.h>
#include <unistd.h>

enum { CRUMB = 1 << 12, CRUMBS = 700, MOST_RANKS = 256 };
static int size, length;
static char *bytes;

static MPI_File open_file(MPI_Comm comm, const char *name, int mode) {
    MPI_File file;
    OK(MPI_File_open(comm, name, mode, MPI_INFO_NULL, &file));
    return file;
}

/* Reads `count` of the bytes that `writer` put at `offset`. */
static void expect(MPI_File file, MPI_Offset offset, int count, char writer) {
    memset(bytes, -1, count);
    OK(MPI_File_read_at(file, offset, bytes, count, MPI_BYTE, MPI_STATUS_IGNORE));
    CHECK(bytes[0] == writer && !memcmp(bytes, bytes + 1, count - 1));
}

static void use_own_file(void) {
    char name[32];
    snprintf(name, sizeof name, "sheaf:own-%d", rank);
    MPI_File file = open_file(MPI_COMM_SELF, name, MPI_MODE_CREATE | MPI_MODE_RDWR);
    memset(bytes, rank, length);
    OK(MPI_File_write_at(file, 0, bytes, length, MPI_BYTE, MPI_STATUS_IGNORE));
    expect(file, 0, length, rank);
    OK(MPI_File_close(&file));
}

static void use_common_file(void) {
    int next = (rank + 1) % size;
    MPI_Offset mine = (MPI_Offset)rank * length, theirs = (MPI_Offset)next * length;
    MPI_File file = open_file(MPI_COMM_WORLD, "sheaf:common", MPI_MODE_CREATE | MPI_MODE_RDWR);
    memset(bytes, rank, length);
    OK(MPI_File_write_at_all(file, mine, bytes, length, MPI_BYTE, MPI_STATUS_IGNORE));
    for (int at = 0; at < CRUMBS * CRUMB; at += CRUMB)
        OK(MPI_File_write_at(file, mine + at, bytes, CRUMB, MPI_BYTE, MPI_STATUS_IGNORE));
    OK(MPI_File_close(&file));

    file = open_file(MPI_COMM_WORLD, "sheaf:common", MPI_MODE_RDONLY);
    for (int at = 0; at < CRUMBS * CRUMB; at += CRUMB) expect(file, theirs + at, CRUMB, next);
    expect(file, theirs, length, next);
    OK(MPI_File_close(&file));
}

int main(int count, char **arguments) {
    int id = getpid(), ids[MOST_RANKS];
    begin();
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    CHECK(count == 2 && size <= MOST_RANKS);
    length = atoi(arguments[1]) << 20;
    bytes = memset(malloc(length), 1, length);
    MPI_Gather(&id, 1, MPI_INT, ids, 1, MPI_INT, 0, MPI_COMM_WORLD);
    if (rank == 0) {
        for (int other = 0; other < size; other++) printf("%d ", ids[other]);
        puts("");
        fflush(stdout);
        getchar();
    }
    MPI_Barrier(MPI_COMM_WORLD);
    use_own_file();
    use_common_file();
    return MPI_Finalize();
}
