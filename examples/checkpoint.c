/* A model in miniature: it restarts from its newest checkpoint, takes three steps, and saves each.
 *
 *   cc -Iinclude examples/checkpoint.c -Ltarget/release -lsheaf -Wl,-rpath,"$PWD/target/release"
 *   sheaf run -n 8 --nodes 4 -- ./a.out
 *   sheaf run -n 3 -- ./a.out
 */

#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>

#include <sheaf.h>

enum { ROWS = 1000, COLUMNS = 1000, STEPS = 3 };

/* Every rank gets the same status, so all of them stop together. */
static void check(int status) {
    if (status != SHEAF_OK) {
        fprintf(stderr, "%s: %s\n", sheaf_strerror(status), sheaf_last_error());
        exit(status);
    }
}

int main(void) {
    sheaf_job *job;
    check(sheaf_join(&job));
    uint64_t rank = sheaf_rank(job), ranks = sheaf_size(job);

    /* The file is the whole grid, row by row. This rank has some columns: a piece of every row. */
    uint64_t first = COLUMNS * rank / ranks, width = COLUMNS * (rank + 1) / ranks - first;
    static double cells[ROWS * COLUMNS];
    static sheaf_piece pieces[ROWS];
    for (uint64_t row = 0; row < ROWS; row++)
        pieces[row] = (sheaf_piece){(row * COLUMNS + first) * sizeof *cells, width * sizeof *cells};

    uint64_t step;
    check(sheaf_resume_pieces(job, "field", &step, pieces, ROWS, cells));
    if (step == 0) {
        for (uint64_t cell = 0; cell < ROWS * width; cell++)
            cells[cell] = cell / width * COLUMNS + first + cell % width;
        if (rank == 0)
            puts("starting afresh");
    } else if (rank == 0) {
        printf("restarted from step %" PRIu64 "\n", step);
    }

    for (uint64_t last = step + STEPS; step++ < last;) {
        for (uint64_t cell = 0; cell < ROWS * width; cell++)
            cells[cell] += 1;
        check(sheaf_write_all(job, "field", step, sizeof cells, pieces, ROWS, cells));
        if (rank == 0)
            printf("saved step %" PRIu64 "\n", step);
    }
    return sheaf_leave(job);
}
