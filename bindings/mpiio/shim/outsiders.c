/* A rank's own descriptors that can write a protected file. See crates/paths/src/outsiders.rs. */
#include "shim.h"

#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

/* Every close looks at this, in signal handlers too. The note of a higher descriptor stays until MPI_Finalize. */
static _Atomic bool is_noted[1 << 14];
enum { MOST_DESCRIPTORS = sizeof is_noted / sizeof *is_noted };

static _Atomic enum { ALONE, FIRST, LATER } place_in_job;

void watch_for_outsiders(int rank, int ranks) {
    if (getenv("SHEAF_PATHS") && ranks > 1) place_in_job = rank == 0 ? FIRST : LATER;
}

static uint64_t name_if_possible(void) {
    return known_job_name() ?: may_call_mpi() ? job_name(MPI_COMM_SELF) : 0;
}

bool may_be_outsiders(int flags) {
    return place_in_job != ALONE && (flags & O_ACCMODE) != O_RDONLY && !(flags & (O_APPEND | O_PATH | O_DIRECTORY));
}

void note_outsider(int descriptor, const char *path) {
    struct stat status;
    if (fstat(descriptor, &status) != 0 || !S_ISREG(status.st_mode)) return;
    /* Each of thousands of ranks may begin a log, but only the first writes a header. */
    if (status.st_size == 0 && place_in_job != FIRST) return;
    if (path_note_plain_writer(path, descriptor, place_in_job == FIRST, name_if_possible) && descriptor < MOST_DESCRIPTORS)
        is_noted[descriptor] = true;
}

/* This must come before the close, after which another thread may get the same number. */
static bool take_note(int descriptor) {
    return descriptor >= 0 && descriptor < MOST_DESCRIPTORS && is_noted[descriptor] && rank_process == getpid() &&
           __atomic_exchange_n((bool *)&is_noted[descriptor], false, __ATOMIC_SEQ_CST);
}

static int follow_close(int result, bool was_noted) {
    int error = errno;
    if (was_noted) path_note_plain_close();
    errno = error;
    return result;
}

int close(int descriptor) {
    bool was_noted = take_note(descriptor);
    return follow_close(NEXT(close)(descriptor), was_noted);
}

int fclose(FILE *stream) {
    int error = errno;
    bool was_noted = place_in_job != ALONE && take_note(fileno(stream));
    errno = error;
    return follow_close(NEXT(fclose)(stream), was_noted);
}
