/* one_array save NUMBER LENGTH | load LENGTH: each rank has its share of one array of bytes. A load prints its status, and how many bytes it changed. */
#include <sheaf.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

int main(int argc, char **argv) {
    sheaf_job *job;
    if (sheaf_join(&job)) return 2;
    int saves = !strcmp(argv[1], "save");
    uint64_t length = atol(argv[argc - 1]), share = length / sheaf_size(job), number = 0, changed = 0;
    char *cells = memset(malloc(share), saves ? 1 + sheaf_rank(job) : 0, share);
    sheaf_array array = {.name = "cells", .data = cells, .type = SHEAF_UINT8, .axes = 1, .shape = {length}, .start = {share * sheaf_rank(job)}, .count = {share}};
    int status = saves ? sheaf_save(job, "f", atol(argv[2]), &array, 1) : sheaf_load(job, "f", &number, &array, 1);
    for (uint64_t i = 0; i < share; i++) changed += !saves && cells[i];
    printf("%d %lu\n", status, changed);
    sheaf_leave(job);
    return 0;
}
