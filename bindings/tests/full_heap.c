/* Saves when malloc has nothing left, and again when it has. Prints both statuses.
 * With -DCELLS=N it saves that many, and has saved them before, so that the library has kept its buffers. */
#include <sheaf.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>

static void fill_the_heap(void) {
    for (size_t size = 1 << 20; size > 0; size -= size > 2048 ? size / 2 : 8) {
        void *volatile block;
        do
            block = malloc(size);
        while (block);
    }
}

int main(void) {
    sheaf_job *job;
    double value = 1;
    sheaf_array array = {.name = "value", .data = &value, .type = SHEAF_FLOAT64};
    struct rlimit before;
    if (sheaf_join(&job) || getrlimit(RLIMIT_DATA, &before))
        return 1;
#ifdef CELLS
    static double cells[CELLS];
    array = (sheaf_array){.name = "cells", .data = cells, .type = SHEAF_FLOAT64, .axes = 1, .replicated = 1, .shape = {CELLS}};
    if (sheaf_save(job, "before", 1, &array, 1))
        return 1;
#endif
    /* The limit comes after the join, so no headroom has been set aside. */
    if (setrlimit(RLIMIT_DATA, &(struct rlimit){1 << 20, before.rlim_max}))
        return 1;
    fill_the_heap();
    int first = sheaf_save(job, "f", 1, &array, 1);
    setrlimit(RLIMIT_DATA, &before);
    /* Only after this call is each rank known to have lifted its limit. */
    sheaf_save(job, "f", 2, &array, 1);
    printf("%d %d\n", first, sheaf_save(job, "f", 3, &array, 1));
    return sheaf_leave(job);
}
