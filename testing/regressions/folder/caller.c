/* One rank for the kit's Job, as its `wrap`. It answers each line as rank.c does.
 *   write FILE N | half FILE N | resume FILE 0 | pin FILE N | unpin FILE N | go_back FILE N | list FILE 0 | stop - FLAG
 * Each rank has 256 KiB of the file, with N in every byte. */
#include <stdio.h>
#include <string.h>
#include <time.h>

#include "sheaf.h"

enum { SHARE = 256 << 10 };
static unsigned char bytes[SHARE];

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static void answer(int rank, int status, uint64_t number, double entered) {
    char error[600];
    snprintf(error, sizeof error, "%s", status ? sheaf_last_error() : "");
    for (char *at = error; *at; at++)
        if (*at == '"' || *at == '\\' || *at < ' ') *at = '\'';
    printf("{\"rank\":%d,\"status\":%d,\"number\":%lu,\"entered\":%f,\"returned\":%f,\"err\":\"%s\"}\n", rank, status, number, entered,
           now(), error);
    fflush(stdout);
}

int main(void) {
    sheaf_job *job;
    if (sheaf_join(&job)) return fprintf(stderr, "%s\n", sheaf_last_error()), 2;
    int rank = sheaf_rank(job), stop;
    answer(rank, 0, 0, now());
    char call[16], file[1025];
    for (uint64_t number; scanf("%15s %1024s %lu", call, file, &number) == 3;) {
        sheaf_piece piece = {(uint64_t)rank * SHARE, strcmp(call, "half") ? SHARE : SHARE / 2};
        double entered = now();
        int status;
        memset(bytes, number, SHARE);
        if (!strcmp(call, "resume")) status = sheaf_resume_pieces(job, file, &number, &piece, 1, bytes);
        else if (!strcmp(call, "pin")) status = sheaf_pin(job, file, number);
        else if (!strcmp(call, "unpin")) status = sheaf_unpin(job, file, number);
        else if (!strcmp(call, "go_back")) status = sheaf_go_back(job, file, number);
        else if (!strcmp(call, "list")) status = sheaf_checkpoints(job, file, NULL, &number);
        else if (!strcmp(call, "stop")) status = sheaf_should_stop(job, number, &stop), number = stop;
        else status = sheaf_write_all(job, file, number, (uint64_t)sheaf_size(job) * SHARE, &piece, 1, bytes);
        answer(rank, status, number, entered);
    }
    return sheaf_leave(job);
}
