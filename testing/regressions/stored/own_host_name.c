/* LD_PRELOAD: gives each rank of MPICH a host name of its own, so that the layer takes them for different machines. */
#define _GNU_SOURCE
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

__attribute__((constructor)) static void rename_host(void) {
    char name[32];
    int length = snprintf(name, sizeof name, "127.0.0.%d", 1 + atoi(getenv("PMI_RANK")));
    if (unshare(CLONE_NEWUTS) || sethostname(name, length)) perror("own_host_name"), exit(2);
}
