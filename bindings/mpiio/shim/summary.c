/* The line with which MPI_Finalize tells the user what was protected. */
#include "shim.h"

#include <inttypes.h>
#include <pthread.h>
#include <search.h>
#include <stdio.h>
#include <stdlib.h>
#include <strings.h>

/* A file counts once however often it is opened, by the hash of the path that the program gave. */
static struct {
    void *seen;
    uint64_t count;
} tallies[FATES];
static pthread_mutex_t tallies_lock = PTHREAD_MUTEX_INITIALIZER;

uintptr_t tally_of(const char *path) {
    uintptr_t hash = 0;
    for (; *path; path++) hash = (hash ^ (unsigned char)*path) * 1099511628211u + 1;
    return hash;
}

static int compare(const void *a, const void *b) {
    return ((uintptr_t)a > (uintptr_t)b) - ((uintptr_t)a < (uintptr_t)b);
}

void count_file(uintptr_t tally, enum fate fate) {
    pthread_mutex_lock(&tallies_lock);
    void **seen = &tallies[fate].seen;
    if (!tfind((void *)tally, seen, compare) && tsearch((void *)tally, seen, compare))
        tallies[fate].count++;
    pthread_mutex_unlock(&tallies_lock);
}

static bool is_silenced(void) {
    const char *level = getenv("SHEAF_LOG") ?: "";
    return !strcasecmp(level, "off") || !strcasecmp(level, "error") || !strcasecmp(level, "warn");
}

void print_summary(void) {
    uint64_t counts[FATES];
    for (int fate = 0; fate < FATES; fate++) counts[fate] = tallies[fate].count;
    int rank;
    PMPI_Comm_rank(MPI_COMM_WORLD, &rank);

    /* Unless all ranks are known to have loaded this library, a sum over them could hang. */
    char scope[40] = "";
    if (has_met_whole_job()) {
        PMPI_Allreduce(MPI_IN_PLACE, counts, FATES, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
        if (rank != 0) return;
    } else {
        if (is_silenced() || !speaks_for_job()) return;
        snprintf(scope, sizeof scope, "as rank %d saw it, ", rank);
    }
    if (is_silenced()) return;

    uint64_t committed = counts[COMMITTED], left = counts[WRITTEN_BY_MPI];
    if (counts[MATCHED] == 0)
        fprintf(stderr,
                "sheaf: %sno file matched sheaf:, SHEAF_FILES or SHEAF_PATHS; %" PRIu64
                " left to MPI\n",
                scope, left);
    else
        fprintf(stderr, "sheaf: %s%" PRIu64 " file%s committed, %" PRIu64 " left to MPI\n", scope,
                committed, committed == 1 ? "" : "s", left);
}
