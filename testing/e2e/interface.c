/* Checks that the C interface does what docs/c.md says. Given the number of a rank, that rank dies instead. */

#define _POSIX_C_SOURCE 200809L

#include <assert.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include <sheaf.h>

static_assert(SHEAF_OK == 0 && SHEAF_INVALID == 1 && SHEAF_NOT_COMMITTED == 2 &&
              SHEAF_EXPIRED == 3 && SHEAF_PEER_LOST == 4 && SHEAF_UNAVAILABLE == 5 &&
              SHEAF_NO_SPACE == 6 && SHEAF_CORRUPT == 7 && SHEAF_CONFLICT == 8 &&
              SHEAF_DENIED == 9, "the values are fixed");

enum { SIZE = 1 << 20 };

static sheaf_job *job;
static uint64_t rank;

static int save(const char *file, uint64_t checkpoint, const sheaf_piece *pieces, size_t count) {
    char bytes[16];
    memset(bytes, (int)(16 * checkpoint + rank), sizeof bytes);
    return sheaf_write_all(job, file, checkpoint, SIZE, pieces, count, bytes);
}

static int probe(uint64_t checkpoint) {
    return sheaf_read_all(job, "f", &checkpoint, NULL, 0, NULL);
}

static void statuses(const sheaf_piece *own) {
    sheaf_piece shared = {0, 1};
    assert(probe(0) == SHEAF_NOT_COMMITTED);
    assert(save("f", 1, &shared, 1) == SHEAF_INVALID);
    assert(save("f", 1, rank == 4 ? NULL : own, 1) == SHEAF_INVALID);
    assert(save(rank == 1 ? NULL : "f", 1, own, 1) == SHEAF_INVALID);
    assert(save(rank == 3 ? "\xff" : "f", 1, own, 1) == SHEAF_INVALID);
    assert(sheaf_write_all(job, "f", 1, SIZE, own, 1, rank == 5 ? NULL : "sixteen letters") ==
           SHEAF_INVALID);
    assert(save("f", 1, own, 1) == SHEAF_OK);
    assert(save("f", 1, own, 1) == SHEAF_CONFLICT);
    assert(save("f", 2, own, 1) == SHEAF_OK);
    assert(sheaf_write_all(job, "f", 3, SIZE, NULL, 0, NULL) == SHEAF_OK);
    assert(probe(1) == SHEAF_EXPIRED);
    assert(probe(4) == SHEAF_NOT_COMMITTED);
}

/* Every rank reads the last byte of rank 2's piece, and the hole after it. */
static void bytes(void) {
    sheaf_piece across = {2 * 100 + 15, 2};
    char found[3] = {1, 1, 1}, expected[3] = {16 * 2 + 2, 0, 1};
    uint64_t checkpoint = 0;
    assert(sheaf_read_all(job, "f", &checkpoint, &across, 1, found) == SHEAF_OK);
    assert(checkpoint == 3 && memcmp(found, expected, sizeof found) == 0);
}

static void manners(void) {
    for (int status = -1; status <= 10; status++)
        assert(strlen(sheaf_strerror(status)) > 0);
    for (int number = 1; number <= SIGRTMAX; number++) {
        /* The C library keeps those between the ordinary and the real-time signals for itself. */
        if (number > SIGSYS && number < SIGRTMIN)
            continue;
        struct sigaction action;
        assert(sigaction(number, NULL, &action) == 0);
        assert(action.sa_handler == SIG_DFL || action.sa_handler == SIG_IGN);
    }
}

static void lose(uint64_t victim, const sheaf_piece *own) {
    assert(probe(0) == SHEAF_NOT_COMMITTED);
    if (rank == victim)
        raise(SIGKILL);
    assert(save("f", 1, own, 1) == SHEAF_PEER_LOST);
    assert(probe(0) == SHEAF_PEER_LOST);
    puts("peer lost");
    sheaf_leave(job);
}

int main(int count, char **arguments) {
    rank = strtoull(getenv("SHEAF_RANK"), NULL, 10);
    sheaf_piece own = {rank * 100, 16};
    assert(sheaf_join(&job) == SHEAF_OK);
    if (count > 1) {
        lose(strtoull(arguments[1], NULL, 10), &own);
        return 0;
    }
    statuses(&own);
    bytes();
    manners();
    return sheaf_leave(job);
}
