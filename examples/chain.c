/* A model that runs through a chain of jobs. Each resumes from the newest checkpoint that is whole, and
 * saves once more before its time runs out.
 *
 *     cc examples/chain.c $(pkg-config --cflags --libs sheaf) -o chain
 *     sbatch --nodes=2 --time=10 deploy/job.sbatch ./chain STEPS MILLISECONDS_A_STEP
 */
#include <inttypes.h>
#include <sheaf.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { CELLS = 100000, STEPS_BETWEEN_SAVES = 20 };

static void check(int status) {
    if (status != SHEAF_OK) {
        fprintf(stderr, "%s: %s\n", sheaf_strerror(status), sheaf_last_error());
        exit(1);
    }
}

int main(int count, char **arguments) {
    if (count != 3) return fputs("usage: chain STEPS MILLISECONDS_A_STEP\n", stderr), 2;
    uint64_t last_step = atol(arguments[1]), step;
    setlinebuf(stdout);

    sheaf_job *job;
    check(sheaf_join(&job));
    uint64_t rank = sheaf_rank(job), ranks = sheaf_size(job);
    uint64_t first = CELLS * rank / ranks, own = CELLS * (rank + 1) / ranks - first;
    static double cells[CELLS];
    for (uint64_t cell = 0; cell < own; cell++) cells[cell] = (first + cell + 1.0) / (CELLS + 1);
    const sheaf_array field = {.name = "field", .data = cells, .type = SHEAF_FLOAT64, .axes = 1,
                               .shape = {CELLS}, .start = {first}, .count = {own}};

    check(sheaf_resume(job, "state", &step, &field, 1));
    if (rank == 0) printf("from step %" PRIu64 "\n", step);

    int stop = 0;
    while (step < last_step && !stop) {
        for (uint64_t cell = 0; cell < own; cell++) cells[cell] *= 3.9 * (1 - cells[cell]);
        usleep(1000 * atoi(arguments[2]));
        step++;
        check(sheaf_should_stop(job, 0, &stop));
        if (stop || step == last_step || step % STEPS_BETWEEN_SAVES == 0)
            check(sheaf_save(job, "state", step, &field, 1));
    }

    if (rank == 0) {
        printf("%s at step %" PRIu64 "\n", step < last_step ? "stopped" : "finished", step);
        /* This tells deploy/job.sbatch that there is work left. */
        const char *sign = getenv("CONTINUE_FILE");
        if (step < last_step && sign && !fopen(sign, "w")) return perror(sign), 1;
    }
    return sheaf_leave(job);
}
