/* Each rank holds some rows of a field, inside a halo. It saves in the background, and restarts on
 * any number of ranks.
 *
 *     cc examples/arrays.c $(pkg-config --cflags --libs sheaf) -o arrays
 *     sheaf run -n 4 -- ./arrays
 */
#include <sheaf.h>
#include <stdio.h>
#include <stdlib.h>

enum { ROWS = 60, COLUMNS = 100, STEPS = 3 };

static void check(int status) {
    if (status != SHEAF_OK) {
        fprintf(stderr, "%s: %s\n", sheaf_strerror(status), sheaf_last_error());
        exit(1);
    }
}

int main(void) {
    sheaf_job *job;
    check(sheaf_join(&job));
    int rank = sheaf_rank(job), ranks = sheaf_size(job);
    int first = ROWS * rank / ranks, rows = ROWS * (rank + 1) / ranks - first;
    double(*height)[COLUMNS + 2] = calloc(rows + 2, sizeof *height);
    int64_t step = 0;

    const sheaf_array layout[] = {
        {.name = "step", .data = &step, .type = SHEAF_INT64},
        {.name = "height", .data = height, .type = SHEAF_FLOAT64, .axes = 2,
         .shape = {ROWS, COLUMNS}, .start = {first, 0}, .count = {rows, COLUMNS},
         .halo_before = {1, 1}, .halo_after = {1, 1}},
    };
    uint64_t resumed; /* Zero in the first run, which leaves the arrays as they are. */
    check(sheaf_resume(job, "sea", &resumed, layout, 2));

    for (int done = 0; done < STEPS; done++) {
        for (int row = 0; row < rows; row++) {
            for (int column = 0; column < COLUMNS; column++) {
                double *cell = &height[row + 1][column + 1];
                *cell = (step == 0 ? (first + row) * COLUMNS + column : *cell) + 1;
            }
        }
        step++;
        if (done > 0) check(sheaf_wait(job));
        check(sheaf_begin_save(job, "sea", step, layout, 2, SHEAF_SNAPSHOT));
    }
    check(sheaf_wait(job));
    if (rank == 0) printf("saved step %lld\n", (long long)step);
    free(height);
    return sheaf_leave(job);
}
