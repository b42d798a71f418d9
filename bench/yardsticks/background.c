/*
 * How much a save slows a model that is computing on every core.
 *
 *   background RANKS MIB STEPS
 *
 * Each rank is bound to a core and has MIB of state. A step sweeps a stencil over as much again, and ends at a barrier,
 * so a rank that is disturbed holds up all. A round is one save, then STEPS steps, then the wait for that save.
 * It prints the median seconds of a round in each way, and what each adds to a round without a save.
 * SHEAF_STORE or SHEAF_CLUSTER says where to save.
 *
 *   cc -O2 -Iinclude background.c -Ltarget/release -lsheaf -Wl,-rpath,$PWD/target/release -pthread
 */
#define _GNU_SOURCE
#include <err.h>
#include <pthread.h>
#include <sched.h>
#include <sheaf.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { ROW = 8136, ROUNDS = 6 };
enum way { NO_SAVE, BLOCKING, LENT, SNAPSHOT, WAYS };
static const char *const NAMES[WAYS] = {"no_save", "blocking", "lent", "snapshot"};

static struct {
    pthread_barrier_t barrier;
    double seconds[WAYS][ROUNDS];
} *common;

static int rank, ranks, steps;
static size_t rows;

static double together(void) {
    struct timespec t;
    pthread_barrier_wait(&common->barrier);
    clock_gettime(CLOCK_MONOTONIC, &t);
    return t.tv_sec + t.tv_nsec / 1e9;
}

static void bind_to_one_core(void) {
    cpu_set_t allowed, one;
    sched_getaffinity(0, sizeof allowed, &allowed);
    int skip = rank % CPU_COUNT(&allowed), core = 0;
    while (!CPU_ISSET(core, &allowed) || skip--) core++;
    CPU_ZERO(&one);
    CPU_SET(core, &one);
    if (sched_setaffinity(0, sizeof one, &one)) err(1, "core %d", core);
}

static double *random_field(size_t cells) {
    double *field = malloc(cells * sizeof *field);
    if (!field) errx(1, "no memory");
    for (size_t i = 0; i < cells; i++) field[i] = drand48();
    return field;
}

static void compute(double *field, size_t cells) {
    for (int step = 0; step < steps; step++) {
        for (size_t i = 0; i + 2 < cells; i++) field[i] = (field[i] + field[i + 1] + field[i + 2]) / 3;
        together();
    }
}

static void be_a_rank(void) {
    char name[64];
    snprintf(name, sizeof name, "background-%d", getppid());
    srand48(rank);
    size_t cells = rows * ROW / sizeof(double);
    double *state = random_field(cells), *field = random_field(cells);
    sheaf_piece *pieces = malloc(rows * sizeof *pieces);
    if (!pieces) errx(1, "no memory");
    for (size_t row = 0; row < rows; row++) pieces[row] = (sheaf_piece){(row * ranks + rank) * ROW, ROW};

    sheaf_job *job;
    if (sheaf_join_as(name, rank, ranks, &job)) errx(1, "%s", sheaf_last_error());
    uint64_t number = 0, size = rows * ranks * ROW;
    for (int round = 0; round < ROUNDS; round++)
        for (enum way way = 0; way < WAYS; way++) {
            int status = SHEAF_OK, is_in_background = way >= LENT;
            double began = together();
            if (way == BLOCKING) status = sheaf_write_all(job, "background", ++number, size, pieces, rows, state);
            if (is_in_background)
                sheaf_begin_write(job, "background", ++number, size, pieces, rows, state,
                                  way == SNAPSHOT ? SHEAF_SNAPSHOT : SHEAF_LEND);
            compute(field, cells);
            if (is_in_background) status = sheaf_wait(job);
            if (status) errx(1, "%s", sheaf_last_error());
            double seconds = together() - began;
            if (!rank) common->seconds[way][round] = seconds;
        }
    exit(sheaf_leave(job));
}

static int ascending(const void *a, const void *b) {
    return (*(const double *)a > *(const double *)b) - (*(const double *)a < *(const double *)b);
}

static double median(enum way way) {
    double *later = common->seconds[way] + 1;
    qsort(later, ROUNDS - 1, sizeof *later, ascending);
    return later[(ROUNDS - 1) / 2];
}

int main(int count, char **words) {
    if (count != 4) errx(2, "usage: background RANKS MIB STEPS");
    ranks = atoi(words[1]);
    rows = (strtoul(words[2], NULL, 10) << 20) / ROW;
    steps = atoi(words[3]);
    common = mmap(NULL, sizeof *common, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    pthread_barrierattr_t between_processes;
    pthread_barrierattr_init(&between_processes);
    pthread_barrierattr_setpshared(&between_processes, PTHREAD_PROCESS_SHARED);
    pthread_barrier_init(&common->barrier, &between_processes, ranks);

    for (rank = 0; rank < ranks; rank++)
        if (!fork()) {
            prctl(PR_SET_PDEATHSIG, SIGKILL);
            bind_to_one_core();
            be_a_rank();
        }
    for (int status; wait(&status) > 0;)
        if (status) return 1;

    for (enum way way = 0; way < WAYS; way++)
        printf("%s\"%s\": [%.3f, %.3f]", way ? ", " : "{", NAMES[way], median(way), median(way) - median(NO_SAVE));
    puts("}");
}
