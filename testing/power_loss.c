/* Checks the newest checkpoint of "state", and then saves new ones until it is killed.
 *
 *   power_loss LOG [SAVES]
 *
 * Each rank appends a line to LOG, and syncs it, when it has restarted and when it has seen a save
 * succeed. Cut the power, start it again, and compare: it must restart from at least the highest
 * number that any rank logged. Every third save declares only some of the pieces. */

#define _POSIX_C_SOURCE 200809L
#include <fcntl.h>
#include <inttypes.h>
#include <sheaf.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { PIECES = 256, WORDS = 6000 };

static sheaf_piece pieces[PIECES];
static uint64_t state[PIECES][WORDS];

static int declared_in(uint64_t step) { return step % 3 == 0 ? PIECES / 4 : PIECES; }

/* What a word holds in checkpoint `step`. */
static uint64_t content(uint64_t step, int piece, int word) {
    uint64_t written_by = piece < declared_in(step) ? step : step - 1;
    return (pieces[piece].offset + word * 8 + (written_by << 40)) * 0x9e3779b97f4a7c15;
}

static void require(int status) {
    if (status != SHEAF_OK) {
        fprintf(stderr, "%s: %s\n", sheaf_strerror(status), sheaf_last_error());
        exit(1);
    }
}

int main(int count, char **arguments) {
    int log = count > 1 ? open(arguments[1], O_WRONLY | O_CREAT | O_APPEND | O_SYNC, 0666) : -1;
    if (log < 0) return 2;
    sheaf_job *job;
    require(sheaf_join(&job));
    uint64_t rank = sheaf_rank(job), ranks = sheaf_size(job), step = 0, wrong = 0;
    for (int piece = 0; piece < PIECES; piece++)
        pieces[piece] = (sheaf_piece){(piece * ranks + rank) * sizeof *state, sizeof *state};

    int status = sheaf_read_all(job, "state", &step, pieces, PIECES, state);
    if (status != SHEAF_NOT_COMMITTED) require(status);
    for (int piece = 0; step > 0 && piece < PIECES; piece++)
        for (int word = 0; word < WORDS; word++)
            wrong += state[piece][word] != content(step, piece, word);
    dprintf(log, "restarted %" PRIu64 " wrong %" PRIu64 "\n", step, wrong);

    for (long left = count > 2 ? atol(arguments[2]) : -1; left != 0 && !wrong; left--) {
        step++;
        for (int piece = 0; piece < PIECES; piece++)
            for (int word = 0; word < WORDS; word++) state[piece][word] = content(step, piece, word);
        uint64_t size = ranks * sizeof state;
        require(sheaf_write_all(job, "state", step, size, pieces, declared_in(step), state));
        dprintf(log, "saved %" PRIu64 "\n", step);
    }
    sheaf_leave(job);
    return wrong != 0;
}
