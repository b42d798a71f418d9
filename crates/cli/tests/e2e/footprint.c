/* Saves and restarts 2 MB a rank, and prints the process's peak resident size in bytes.
 * With -DWITHOUT_SHEAF it has the same data, and no library. */

#include <assert.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "sheaf.h"

enum { PIECES = 50, LENGTH = 40000 };

static sheaf_piece pieces[PIECES];
static char buffer[PIECES * LENGTH];

static long peak(void) {
    char line[256];
    long kibibytes = 0;
    FILE *status = fopen("/proc/self/status", "r");
    while (fgets(line, sizeof line, status) && sscanf(line, "VmHWM: %ld", &kibibytes) != 1) continue;
    return kibibytes * 1024;
}

int main(void) {
    uint64_t rank = atoi(getenv("SHEAF_RANK"));
    for (uint64_t index = 0; index < PIECES; index++)
        pieces[index] = (sheaf_piece){(rank * PIECES + index) * LENGTH, LENGTH};
    memset(buffer, 1, sizeof buffer);
#ifndef WITHOUT_SHEAF
    sheaf_job *job;
    uint64_t size = atoi(getenv("SHEAF_SIZE")), newest = 0;
    assert(sheaf_join(&job) == SHEAF_OK);
    assert(sheaf_write_all(job, "f", 1, size * sizeof buffer, pieces, PIECES, buffer) == SHEAF_OK);
    assert(sheaf_read_all(job, "f", &newest, pieces, PIECES, buffer) == SHEAF_OK);
    sheaf_leave(job);
#endif
    printf("%ld\n", peak());
}
