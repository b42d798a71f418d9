/* A rank's own calls that say it is done with a file: a rename settles its save, and an rmdir its deletion. */
#include "shim.h"

#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#define CALLER __builtin_return_address(0)

/* The core makes such calls too, and must not be entered from within. */
static bool is_ranks_call(void *caller) {
    return is_rank && getpid() == rank_process && !is_own_call(caller);
}

static int after_rename(int result, int old_dir, const char *old, int dir, const char *path, void *caller) {
    if (result != 0 || !is_ranks_call(caller)) return result;
    int number = errno;
    note_removal(old_dir, old);
    char *whole = NULL;
    if (dir == AT_FDCWD || *path == '/' || asprintf(&whole, "/proc/self/fd/%d/%s", dir, path) > 0) {
        ending_by_rename(whole ?: path, known_job_name());
        free(whole);
    }
    errno = number;
    return result;
}

int rename(const char *old, const char *new) {
    return after_rename(NEXT(rename)(old, new), AT_FDCWD, old, AT_FDCWD, new, CALLER);
}

int renameat(int old_dir, const char *old, int new_dir, const char *new) {
    return after_rename(NEXT(renameat)(old_dir, old, new_dir, new), old_dir, old, new_dir, new, CALLER);
}

int renameat2(int old_dir, const char *old, int new_dir, const char *new, unsigned flags) {
    return after_rename(NEXT(renameat2)(old_dir, old, new_dir, new, flags), old_dir, old, new_dir, new, CALLER);
}

int rmdir(const char *path) {
    int result = NEXT(rmdir)(path), number = errno;
    if (result == 0 || (number != ENOTEMPTY && number != EEXIST) || !is_ranks_call(CALLER)) return result;
    bool is_cleared = ending_of_directory(path);
    errno = number;
    return is_cleared ? NEXT(rmdir)(path) : result;
}
