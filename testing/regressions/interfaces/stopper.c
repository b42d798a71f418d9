/* stopper STEPS: asks whether to stop in each step, and prints "RANK STATUS STEP STOP MICROSECONDS MESSAGE" once it should,
 * or after the last. MICROSECONDS is the median time that asking took. It then saves, unless it has had an error.
 *
 * At step AT, the rank WHO does WHAT: flag, null (for the pointer), kill, pause, leave or sleep. Each step takes GAP milliseconds.
 * With WHAT=save all other ranks begin a save there, and WHO only after the last step, so that the save cannot end before.
 * At step SAYS_AT each rank prints "there" on standard error. */
#include <sheaf.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

static int number(const char *name) {
    return getenv(name) ? atoi(getenv(name)) : 0;
}

static int is(const char *what) {
    return getenv("WHAT") && strcmp(getenv("WHAT"), what) == 0;
}

static long microseconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

static int by_size(const void *first, const void *second) {
    return *(const int *)first - *(const int *)second;
}

int main(int count, char **arguments) {
    sheaf_job *job;
    if (count < 2 || sheaf_join(&job)) return 1;
    int rank = sheaf_rank(job), size = sheaf_size(job), steps = atoi(arguments[1]), step = 0, status = 0, stop = 0;
    int is_chosen = rank == number("WHO"), *times = calloc(steps, sizeof *times);
    sheaf_piece own = {rank * sizeof step, sizeof step};
    while (!stop && !status && step < steps) {
        int is_now = ++step == number("AT"), acts = is_now && is_chosen;
        if (step == number("SAYS_AT")) fputs("there\n", stderr);
        if (number("GAP")) usleep(1000 * number("GAP"));
        if (acts && (is("kill") || is("pause"))) raise(is("kill") ? SIGKILL : SIGSTOP);
        if (acts && is("leave")) return sheaf_leave(job);
        if (acts && is("sleep")) sleep(3 * number("SHEAF_LATENESS"));
        if (is_now && is("save") && !is_chosen) sheaf_begin_write(job, "f", 1, size * sizeof step, &own, 1, &step, SHEAF_SNAPSHOT);
        long began = microseconds();
        status = sheaf_should_stop(job, acts && is("flag"), acts && is("null") ? NULL : &stop);
        times[step - 1] = microseconds() - began;
    }
    qsort(times, step, sizeof *times, by_size);
    printf("%d %d %d %d %d %s\n", rank, status, step, stop, times[step / 2], sheaf_last_error());
    fflush(stdout);
    if (status && status != SHEAF_INVALID) return sheaf_leave(job);
    if (is("save") && !is_chosen) return sheaf_leave(job);
    return sheaf_write_all(job, "f", 1, size * sizeof step, &own, 1, &step) ?: sheaf_leave(job);
}
