/* One rank. Takes a command a line on stdin, and answers a line on stdout.
 *
 *   W file number size seed mask    saves the blocks whose class (index mod 4) is in the mask
 *   R file number size 0 0          reads everything, split differently
 *
 * A word is noise(offset) xor the seed of the save that wrote it, so a read can say which save each
 * class came from: 0 for zeros, and -1 for a mixture. The answer is
 *
 *   status number seed0 seed1 seed2 seed3 touched message
 *
 * where a seed of -2 means "no block of that class", and `touched` says that the previous call's
 * buffer changed after that call had returned. */
#include <inttypes.h>
#include <sheaf.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { BLOCK = 8200, WORDS = BLOCK / 8, POISON = 0xa5 };

static uint64_t noise(uint64_t x) {
    x = (x + 1) * 0x9e3779b97f4a7c15;
    x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9;
    return x ^ x >> 27;
}

int main(void) {
    sheaf_job *job;
    setvbuf(stdout, NULL, _IOLBF, 0);
    int status = sheaf_join(&job);
    printf("%d 0 -2 -2 -2 -2 0 %s\n", status, sheaf_last_error());
    if (status) return 0;
    uint64_t rank = sheaf_rank(job), ranks = sheaf_size(job), number, size, seed, mask, held = 0;
    uint64_t *buffer = NULL;
    char op, file[1025];
    while (scanf(" %c %1024s %" SCNu64 " %" SCNu64 " %" SCNu64 " %" SCNu64, &op, file, &number,
                 &size, &seed, &mask) == 6) {
        int touched = 0;
        for (uint64_t i = 0; i < held; i++) touched |= ((unsigned char *)buffer)[i] != POISON;
        uint64_t blocks = size / BLOCK, count = 0;
        sheaf_piece *pieces = malloc((blocks + 1) * sizeof *pieces);
        for (uint64_t b = blocks; b--;)
            if (op == 'W' ? noise(b) % ranks == rank && mask >> b % 4 & 1 : b / 3 % ranks == rank)
                pieces[count++] = (sheaf_piece){b * BLOCK, BLOCK};
        buffer = realloc(buffer, (held = count * BLOCK) + 1);
        int64_t seen[4] = {-2, -2, -2, -2};
        if (op == 'W') {
            for (uint64_t i = 0; i < count * WORDS; i++)
                buffer[i] = noise(pieces[i / WORDS].offset + i % WORDS * 8) ^ seed;
            status = sheaf_write_all(job, file, number, size, pieces, count, buffer);
        } else {
            memset(buffer, POISON, held);
            status = sheaf_read_all(job, file, &number, pieces, count, buffer);
            for (uint64_t i = 0; !status && i < count * WORDS; i++) {
                uint64_t at = pieces[i / WORDS].offset;
                int64_t from = buffer[i] ? buffer[i] ^ noise(at + i % WORDS * 8) : 0;
                int64_t *class = &seen[at / BLOCK % 4];
                *class = from >= 0 && (*class == -2 || *class == from) ? from : -1;
            }
        }
        memset(buffer, POISON, held);
        free(pieces);
        printf("%d %" PRIu64 " %" PRId64 " %" PRId64 " %" PRId64 " %" PRId64 " %d %s\n", status,
               number, seen[0], seen[1], seen[2], seen[3], touched, sheaf_last_error());
    }
    return sheaf_leave(job);
}
