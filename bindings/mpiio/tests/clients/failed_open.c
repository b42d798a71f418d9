/* failed_open: rank 1's own open of "file" fails while rank 0 closes its own, which has written.
 *
 * This program takes over open. Rank 1's open stops at the draft, and then is refused. */
#define _GNU_SOURCE
#include "check.h"
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>

static void meet(void) {
    MPI_Allreduce(MPI_IN_PLACE, &(int){0}, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
}

int refusing_open(const char *path, int flags, int mode) __asm__("open");
int refusing_open(const char *path, int flags, int mode) {
    if (rank != 1 || !strstr(path, "sheaf-incomplete/file."))
        return ((__typeof__(refusing_open) *)dlsym(RTLD_NEXT, "open"))(path, flags, mode);
    static int has_met;
    /* Rank 0 goes on to its close, and has begun that when it next reads a link: the lock. */
    if (!has_met++) meet(), meet();
    return errno = EMFILE, -1;
}

static int is_closing;

ssize_t readlinkat(int dir, const char *path, char *text, size_t room) {
    if (is_closing) is_closing = 0, meet();
    return ((__typeof__(readlinkat) *)dlsym(RTLD_NEXT, "readlinkat"))(dir, path, text, room);
}

int main(void) {
    MPI_File file;
    int mode = MPI_MODE_CREATE | MPI_MODE_RDWR;
    begin();
    if (rank == 0) OK(MPI_File_open(MPI_COMM_SELF, "file", mode, MPI_INFO_NULL, &file));
    if (rank == 0) OK(MPI_File_write_at(file, 0, "kept", 4, MPI_CHAR, MPI_STATUS_IGNORE));
    meet();
    if (rank == 0) {
        meet();
        is_closing = 1;
        OK(MPI_File_close(&file));
    } else {
        CHECK(MPI_File_open(MPI_COMM_SELF, "file", mode, MPI_INFO_NULL, &file) != MPI_SUCCESS);
    }
    return MPI_Finalize();
}
