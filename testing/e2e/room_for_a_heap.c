/* Joins and saves with so many KiB of addresses to spare. Prints how many were left at the peak. */

#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>

#include <sheaf.h>

/* In KiB, from proc_pid_status(5). */
static long figure(const char *name) {
    char line[256];
    FILE *status = fopen("/proc/self/status", "r");
    while (fgets(line, sizeof line, status) && strncmp(line, name, strlen(name)) != 0) {}
    fclose(status);
    return atol(line + strlen(name));
}

static void check(int status) {
    if (status == SHEAF_OK) return;
    fprintf(stderr, "%s\n", sheaf_last_error());
    exit(status);
}

int main(int count, char **arguments) {
    if (count != 2) return 1;
    long limit = figure("VmSize:") + atol(arguments[1]);
    if (setrlimit(RLIMIT_AS, &(struct rlimit){limit << 10, RLIM_INFINITY}) != 0) return 1;
    sheaf_job *job;
    check(sheaf_join(&job));
    uint64_t step = 1;
    check(sheaf_write_all(job, arguments[1], step, sizeof step, &(sheaf_piece){0, sizeof step}, 1, &step));
    printf("%ld\n", limit - figure("VmPeak:"));
    return sheaf_leave(job);
}
