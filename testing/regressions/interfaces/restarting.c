/* restarting NAME [STEP]   Saves STEP, or loads the newest. Each rank prints "STATUS STEP SIZE MESSAGE". */
#include <sheaf.h>
#include <stdio.h>
#include <stdlib.h>

int main(int count, char **words) {
    sheaf_job *job;
    uint64_t step = count > 2 ? atoi(words[2]) : 0;
    uint64_t newest = 0;
    sheaf_array array = {.name = "step", .data = &step, .type = SHEAF_UINT64};
    int status = sheaf_join(&job);
    if (status == SHEAF_OK)
        status = count > 2 ? sheaf_save(job, words[1], step, &array, 1) : sheaf_load(job, words[1], &newest, &array, 1);
    printf("%d %lu %d %s\n", status, step, job ? sheaf_size(job) : 0, status ? sheaf_last_error() : "");
    fflush(stdout);
    if (job) sheaf_leave(job);
}
