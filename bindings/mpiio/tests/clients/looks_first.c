/* looks_first PATH LOOK [crash]: restarts if the call LOOK finds its file, takes 100 steps, saves, and prints its step.
 * The look "early" is made before MPI_Init, and "delete" only deletes the file. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdbool.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static bool exists(const char *path, const char *look) {
    struct stat found;
    struct statx extended;
    if (strcmp(look, "stat") == 0) return stat(path, &found) == 0 && S_ISREG(found.st_mode);
    if (strcmp(look, "lstat") == 0) return lstat(path, &found) == 0;
    if (strcmp(look, "fstatat") == 0) return fstatat(AT_FDCWD, path, &found, 0) == 0;
    if (strcmp(look, "statx") == 0) return statx(AT_FDCWD, path, 0, STATX_TYPE, &extended) == 0;
    if (strcmp(look, "faccessat") == 0) return faccessat(AT_FDCWD, path, F_OK, 0) == 0;
    if (strcmp(look, "open") == 0) return open(path, O_RDONLY) >= 0;
    if (strcmp(look, "fopen") == 0) return fopen(path, "r");
    return access(path, F_OK) == 0;
}

int main(int argc, char **argv) {
    const char *path = argv[1], *look = argv[2];
    bool is_early = strcmp(look, "early") == 0;
    bool was_found = is_early && exists(path, look);
    MPI_Init(&argc, &argv);
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
    if (strcmp(look, "delete") == 0) return MPI_File_delete(path, MPI_INFO_NULL) || MPI_Finalize();
    MPI_File file;
    long step = 0;
    if (is_early ? was_found : exists(path, look)) {
        MPI_File_open(MPI_COMM_WORLD, path, MPI_MODE_RDONLY, MPI_INFO_NULL, &file);
        MPI_File_read_at_all(file, 0, &step, 1, MPI_LONG, MPI_STATUS_IGNORE);
        MPI_File_close(&file);
    }
    step += 100;
    MPI_File_open(MPI_COMM_WORLD, path, MPI_MODE_WRONLY | MPI_MODE_CREATE, MPI_INFO_NULL, &file);
    MPI_File_write_at_all(file, 0, &step, 1, MPI_LONG, MPI_STATUS_IGNORE);
    MPI_File_sync(file);
    if (argc > 3) raise(SIGKILL);
    MPI_File_close(&file);
    printf("%ld\n", step);
    return MPI_Finalize();
}
