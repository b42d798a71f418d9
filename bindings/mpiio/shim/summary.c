/* The line with which MPI_Finalize tells the user what was protected. */
#include "shim.h"

#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <strings.h>

/* Beyond this many in the job, a file that several ranks have opened by themselves counts for each. */
enum { MOST_GATHERED = 1 << 20 };

_Atomic bool has_matched;

/* The hashes of the paths that this process has led an open of. */
struct tallies {
    uint64_t *hashes;
    size_t count, capacity;
};

static struct tallies by_fate[FATES];
static pthread_mutex_t tallies_lock = PTHREAD_MUTEX_INITIALIZER;

uint64_t tally_of(const char *path) {
    uint64_t hash = 0;
    for (; *path; path++) hash = (hash ^ (unsigned char)*path) * 1099511628211u + 1;
    return hash;
}

static int compare(const void *a, const void *b) {
    uint64_t left = *(const uint64_t *)a, right = *(const uint64_t *)b;
    return (left > right) - (left < right);
}

static void drop_repeats(struct tallies *it) {
    if (it->count) qsort(it->hashes, it->count, sizeof *it->hashes, compare);
    size_t kept = 0;
    for (size_t i = 0; i < it->count; i++)
        if (kept == 0 || it->hashes[i] != it->hashes[kept - 1]) it->hashes[kept++] = it->hashes[i];
    it->count = kept;
}

void count_file(uint64_t tally, enum fate fate) {
    /* Such a file counts as left to MPI, although some rank may have committed it. So it is put among
     * those that were committed in any case, and is subtracted in the end. */
    if (fate == WRITTEN_IN_PLACE) {
        count_file(tally, COMMITTED);
        count_file(tally, WRITTEN_BY_MPI);
    }
    pthread_mutex_lock(&tallies_lock);
    struct tallies *it = &by_fate[fate];
    if (it->count == it->capacity) {
        drop_repeats(it);
        uint64_t *larger = realloc(it->hashes, (2 * it->count + 16) * sizeof *larger);
        if (larger) *it = (struct tallies){larger, it->count, 2 * it->count + 16};
    }
    if (it->count < it->capacity) it->hashes[it->count++] = tally;
    pthread_mutex_unlock(&tallies_lock);
}

/* Collective. On rank zero, how many different files the ranks have counted. */
static long count_together(MPI_Comm comm, struct tallies *own) {
    drop_repeats(own);
    long total = own->count;
    PMPI_Allreduce(MPI_IN_PLACE, &total, 1, MPI_LONG, MPI_SUM, comm);
    if (total <= 1 || total > MOST_GATHERED) return total;

    int rank, size, length = own->count * sizeof *own->hashes;
    PMPI_Comm_rank(comm, &rank);
    PMPI_Comm_size(comm, &size);
    int *lengths = calloc(size, sizeof *lengths);
    struct tallies all = {calloc(rank == 0 ? total : 1, sizeof *all.hashes), total, 0};
    int has_memory = lengths && all.hashes;
    PMPI_Allreduce(MPI_IN_PLACE, &has_memory, 1, MPI_INT, MPI_LAND, comm);
    if (has_memory) {
        PMPI_Allgather(&length, 1, MPI_INT, lengths, 1, MPI_INT, comm);
        shim_gather_bytes(MPI_Comm_c2f(comm), own->hashes, lengths, all.hashes, false);
        if (rank == 0) drop_repeats(&all);
    }
    free(lengths);
    free(all.hashes);
    return all.count;
}

void print_summary(void) {
    /* Unless all ranks are known to have loaded this library, a collective call could hang. */
    MPI_Comm comm = has_met_whole_job() ? MPI_COMM_WORLD : MPI_COMM_SELF;
    long committed = count_together(comm, &by_fate[COMMITTED]);
    committed -= count_together(comm, &by_fate[WRITTEN_IN_PLACE]);
    long left = count_together(comm, &by_fate[WRITTEN_BY_MPI]);
    int rank, any_has_matched = has_matched;
    PMPI_Allreduce(MPI_IN_PLACE, &any_has_matched, 1, MPI_INT, MPI_LOR, comm);
    PMPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (is_summary_silenced() || !(has_met_whole_job() ? rank == 0 : speaks_for_job())) return;

    char scope[40] = "";
    if (!has_met_whole_job()) snprintf(scope, sizeof scope, "as rank %d saw it, ", rank);
    if (any_has_matched)
        fprintf(stderr, "sheaf: %s%ld file%s committed, %ld left to MPI\n", scope, committed,
                committed == 1 ? "" : "s", left);
    else
        fprintf(stderr,
                "sheaf: %sno file matched sheaf:, SHEAF_FILES or SHEAF_PATHS; %ld left to MPI\n",
                scope, left);
}
