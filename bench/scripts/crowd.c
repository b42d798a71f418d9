/* One rank of bench/scripts/crowd.py: joins, saves 4 KiB records that are dealt to all ranks in turn, rests
 * for as many seconds as it is told, and leaves. Rank 0 says when each step is over. A second argument
 * is the checkpoint's number. */

#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#include "sheaf.h"

enum { RECORD = 4096, RECORDS = 256 };

static char buffer[RECORD * RECORDS];

static void report(uint64_t rank, const char *step, int status) {
    if (rank == 0) {
        printf("%s: %s\n", step, sheaf_strerror(status));
        fflush(stdout);
    }
    if (status != SHEAF_OK) exit(1);
}

int main(int count, char **arguments) {
    uint64_t rank = atoi(getenv("SHEAF_RANK")), size = atoi(getenv("SHEAF_SIZE"));
    sheaf_piece pieces[RECORDS];
    for (uint64_t i = 0; i < RECORDS; i++) pieces[i] = (sheaf_piece){(i * size + rank) * RECORD, RECORD};

    uint64_t number = count > 2 ? atoi(arguments[2]) : 1;
    sheaf_job *job;
    report(rank, "join", sheaf_join(&job));
    report(rank, "save", sheaf_write_all(job, getenv("SHEAF_JOB"), number, size * sizeof buffer, pieces, RECORDS, buffer));
    sleep(count > 1 ? atoi(arguments[1]) : 0);
    return sheaf_leave(job);
}
