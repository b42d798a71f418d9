/* A coupled model. Its components save one checkpoint, in the background, and so restart from one step.
 *
 *     sheaf run -n 6 -- ./coupled [STEPS]
 *
 * Each rank lists only its own component's arrays. It runs on any multiple of three ranks. */
#include <inttypes.h>
#include <sheaf.h>
#include <stdio.h>
#include <stdlib.h>

static const char *const FIELDS[] = {"atm.t", "ocn.t", "ice.t"};
static const char *const STEPS[] = {"atm.step", "ocn.step", "ice.step"};
static const uint64_t CELLS[] = {1200, 1200000, 600};

static void check(int status) {
    if (status == SHEAF_OK) return;
    fprintf(stderr, "%s\n", sheaf_last_error());
    exit(1);
}

int main(int argc, char **argv) {
    sheaf_job *job;
    check(sheaf_join(&job)); /* one job, of all the components' ranks */
    int component = sheaf_rank(job) % 3;
    uint64_t rank = sheaf_rank(job) / 3;
    uint64_t ranks = sheaf_size(job) / 3;
    if (sheaf_size(job) % 3 != 0) return fputs("this needs a multiple of three ranks\n", stderr), 1;

    uint64_t first = CELLS[component] * rank / ranks;
    uint64_t count = CELLS[component] * (rank + 1) / ranks - first;
    double *t = malloc(count * sizeof *t);
    for (uint64_t i = 0; i < count; i++) t[i] = first + i;
    uint64_t step = 0;
    const sheaf_array layout[] = {
        {.name = FIELDS[component], .data = t, .type = SHEAF_FLOAT64, .axes = 1,
         .shape = {CELLS[component]}, .start = {first}, .count = {count}},
        {.name = STEPS[component], .data = &step, .type = SHEAF_UINT64},
    };

    uint64_t newest = 0;
    int status = sheaf_load(job, "earth", &newest, layout, 2);
    if (status != SHEAF_NOT_COMMITTED) check(status);
    for (uint64_t i = 0; i < count; i++) {
        if (t[i] != first + i + step) return fputs("a cell is wrong\n", stderr), 1;
    }
    if (rank == 0) printf("%s starts at %" PRIu64 "\n", FIELDS[component], step);

    uint64_t last = step + (argc > 1 ? strtoull(argv[1], NULL, 10) : 3);
    for (int is_saving = 0; step < last; is_saving = 1) {
        step++;
        for (uint64_t i = 0; i < count; i++) t[i]++;
        if (is_saving) check(sheaf_wait(job));
        check(sheaf_begin_save(job, "earth", step, layout, 2, SHEAF_SNAPSHOT));
        if (step == last) check(sheaf_wait(job));
    }
    return sheaf_leave(job);
}
