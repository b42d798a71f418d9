/* joins_without_room RANK KIB: that rank has only so much room under its limit. Each prints the status of its join. */
#include <sheaf.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <unistd.h>

int main(int argc, char **argv) {
    long pages;
    FILE *sizes = fopen("/proc/self/statm", "r");
    if (argc != 3 || !sizes || fscanf(sizes, "%ld", &pages) != 1)
        return 1;
    rlim_t bytes = pages * getpagesize() + atol(argv[2]) * 1024;
    if (!strcmp(getenv("SHEAF_RANK"), argv[1]) && setrlimit(RLIMIT_AS, &(struct rlimit){bytes, bytes}))
        return 1;
    sheaf_job *job;
    printf("%d\n", sheaf_join(&job));
    return 0;
}
