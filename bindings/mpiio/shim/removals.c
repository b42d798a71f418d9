/* A rank's own calls that say it is done with a file: a rename settles its save, and an rmdir its deletion. */
#include "shim.h"

#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

/* The core makes such calls too. */
static _Thread_local bool is_in_core;

static bool is_ranks_call(void) {
    return !is_in_core && is_rank && getpid() == rank_process;
}

static int after_rename(int result, int dir, const char *path) {
    if (result != 0 || !is_ranks_call() || !getenv("SHEAF_PATHS")) return result;
    int number = errno;
    char *whole = NULL;
    if (dir == AT_FDCWD || *path == '/' || asprintf(&whole, "/proc/self/fd/%d/%s", dir, path) > 0) {
        is_in_core = true;
        ending_by_rename(whole ?: path, known_job_name());
        is_in_core = false;
        free(whole);
    }
    errno = number;
    return result;
}

int rename(const char *old, const char *new) {
    return after_rename(NEXT(rename)(old, new), AT_FDCWD, new);
}

int renameat(int old_dir, const char *old, int new_dir, const char *new) {
    return after_rename(NEXT(renameat)(old_dir, old, new_dir, new), new_dir, new);
}

int renameat2(int old_dir, const char *old, int new_dir, const char *new, unsigned flags) {
    return after_rename(NEXT(renameat2)(old_dir, old, new_dir, new, flags), new_dir, new);
}

int rmdir(const char *path) {
    int result = NEXT(rmdir)(path), number = errno;
    if (result == 0 || (number != ENOTEMPTY && number != EEXIST) || !is_ranks_call()) return result;
    is_in_core = true;
    bool is_cleared = ending_of_directory(path);
    is_in_core = false;
    errno = number;
    return is_cleared ? NEXT(rmdir)(path) : result;
}
