/* One of two ranks that save 96 MiB to FILE, or load it, in alternating pieces.
 * Usage: program save|load FILE. The exit status is Sheaf's, or 100 for a wrong byte. */
#include <sheaf.h>
#include <stdlib.h>
#include <string.h>

enum { PIECE = 64 << 10, COUNT = 768 };

static sheaf_piece pieces[COUNT];
static unsigned char buffer[COUNT][PIECE];

int main(int argc, char **argv) {
    uint64_t rank = (uint64_t)atoi(getenv("SHEAF_RANK")), checkpoint = 1;
    int saves = argc > 2 && strcmp(argv[1], "save") == 0;
    for (uint64_t i = 0; i < COUNT; i++) {
        pieces[i] = (sheaf_piece){(2 * i + rank) * PIECE, PIECE};
        if (saves) memset(buffer[i], (int)(2 * i + rank), PIECE);
    }
    sheaf_job *job;
    int status = sheaf_join(&job);
    if (status != SHEAF_OK) return status;
    status = saves ? sheaf_write_all(job, argv[2], 1, 2 * sizeof buffer, pieces, COUNT, buffer)
                   : sheaf_read_all(job, argv[2], &checkpoint, pieces, COUNT, buffer);
    sheaf_leave(job);
    for (uint64_t i = 0; status == SHEAF_OK && i < sizeof buffer; i++) {
        if (buffer[i / PIECE][i % PIECE] != (unsigned char)(2 * (i / PIECE) + rank)) return 100;
    }
    return status;
}
