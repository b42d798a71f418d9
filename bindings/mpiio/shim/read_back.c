/* Reading each change to a draft back, on Lustre.
 *
 * A client that is evicted drops the writes that its server has yet to commit, and a sync may still succeed.
 * By the close, other ranks may rightly have written over them. So each is synced and compared before its
 * call returns, while MPI still has any lock that it needs. */
#include "shim.h"

#include <errno.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

enum { STEP = 16 << 10, MOST_TRIES = 32, PAUSE_MICROSECONDS = 10000 };

/* To write pieces with gaps, MPI reads the whole range and writes it back. This is its buffer after that read. Another
 * rank may fill the gaps during the sync, which is no loss, and must not be written over. */
static _Thread_local struct {
    char *bytes;
    size_t length;
    off64_t at;
} sieve;

void note_read_for_write(const void *buffer, size_t length, off64_t at) {
    free(sieve.bytes);
    sieve = (__typeof__(sieve)){length ? malloc(length) : NULL, length, at};
    if (sieve.bytes) memcpy(sieve.bytes, buffer, length);
}

struct differences {
    bool in_write, in_gap;
};

static void compare(int reader, const char *bytes, size_t length, off64_t at, struct differences *seen) {
    char found[STEP];
    for (size_t done = 0; done < length;) {
        ssize_t count = pread64(reader, found, length - done < STEP ? length - done : STEP, at + done);
        seen->in_write |= count <= 0;
        if (count <= 0) return;
        bool is_same = memcmp(found, bytes + done, count) == 0;
        for (size_t i = 0, within = at + done - sieve.at; !is_same && i < (size_t)count; i++, within++) {
            bool is_gap = sieve.bytes && within < sieve.length && sieve.bytes[within] == bytes[done + i];
            *(is_gap ? &seen->in_gap : &seen->in_write) |= found[i] != bytes[done + i];
        }
        done += count;
    }
}

enum finding read_back(int reader, const struct iovec *parts, int count, off64_t at) {
    if (NEXT(fdatasync)(reader) != 0) return LOST;
    struct differences seen = {.in_gap = sieve.length && !sieve.bytes};
    for (const struct iovec *part = parts; part < parts + count; at += part++->iov_len)
        compare(reader, part->iov_base, part->iov_len, at, &seen);
    if (seen.in_write && !seen.in_gap) return MISSING;
    note_read_for_write(NULL, 0, 0);
    return seen.in_write ? LOST : DURABLE;
}

enum finding read_size_back(int reader, off64_t size) {
    struct stat found;
    if (NEXT(fsync)(reader) != 0) return LOST;
    return fstat(reader, &found) == 0 && found.st_size == size ? DURABLE : MISSING;
}

bool is_worth_making_again(enum finding finding, int *tries) {
    if (finding == DURABLE) return false;
    bool is_worth = finding == MISSING && ++*tries < MOST_TRIES;
    /* Another rank may have written there at the same moment, so each pauses for a time of its own. */
    if (is_worth) usleep(process_name() % (*tries * PAUSE_MICROSECONDS));
    errno = EIO;
    return is_worth;
}
