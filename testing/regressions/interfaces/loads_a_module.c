/* loads_a_module LIBRARY FILE MB   Loads and uses the library, leaves itself so many MB of addresses, and saves a few bytes. */
#include <dlfcn.h>
#include <sheaf.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>

static rlim_t mapped(void) {
    unsigned long pages = 0;
    FILE *figures = fopen("/proc/self/statm", "r");
    if (fscanf(figures, "%lu", &pages) != 1) exit(2);
    return fclose(figures), pages * 4096;
}

int main(int count, char **words) {
    ((void (*)(void))dlsym(dlopen(words[1], RTLD_NOW), "compute"))();
    rlim_t before = mapped(), limit = before + ((rlim_t)atol(words[3]) << 20);
    if (atol(words[3])) setrlimit(RLIMIT_AS, &(struct rlimit){limit, limit});
    sheaf_job *job;
    int joined = sheaf_join(&job);
    int saved = joined ?: sheaf_write_all(job, words[2], 1, 5, &(sheaf_piece){0, 5}, 1, "state");
    printf("join %d save %d\n", joined, saved);
    fprintf(stderr, "%lu MB more are mapped\n", (mapped() - before) >> 20);
}
