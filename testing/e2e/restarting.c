/* Joins, restarts from the newest checkpoint of "f" if there is one, and saves the next. Every rank
 * prints one line: how far it came, with the status and the message of the call that failed.
 * With ONE_PIECE set it saves only its first piece, and inherits the rest.
 * With ONLY_READ set it saves nothing. */
#include <sheaf.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define SIZE (12 << 20)
#define PIECE (64 << 10)

static unsigned char state[SIZE], expected[SIZE];
static sheaf_piece mine[SIZE / PIECE];

int main(void) {
    sheaf_job *job;
    int status = sheaf_join(&job);
    if (status != SHEAF_OK) {
        printf("join %d: %s\n", status, sheaf_last_error());
        return 0;
    }
    uint64_t length = SIZE / sheaf_size(job), number = 0;
    /* The ranks take turns, so that the bytes of a flat file must cross between nodes. */
    size_t count = length / PIECE;
    for (size_t i = 0; i < count; i++)
        mine[i] = (sheaf_piece){(i * sheaf_size(job) + sheaf_rank(job)) * PIECE, PIECE};

    status = sheaf_read_all(job, "f", &number, mine, count, state);
    memset(expected, (int)number, length);
    if (status != SHEAF_OK && status != SHEAF_NOT_COMMITTED) {
        printf("read %d: %s\n", status, sheaf_last_error());
    } else if (memcmp(state, expected, length) != 0) {
        printf("wrong bytes\n");
    } else if (getenv("ONLY_READ")) {
        printf("from %d\n", (int)number);
    } else {
        memset(state, (int)number + 1, length);
        if (getenv("ONE_PIECE")) count = 1;
        status = sheaf_write_all(job, "f", number + 1, SIZE, mine, count, state);
        printf("from %d, save %d: %s\n", (int)number, status, sheaf_last_error());
    }
    return sheaf_leave(job);
}
