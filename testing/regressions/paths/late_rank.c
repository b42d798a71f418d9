/* LD_PRELOAD: this rank stalls for 25 s as MPI's own MPI_Init ends. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <unistd.h>

int MPI_Init(int *count, char ***words) {
    int code = ((__typeof__(&MPI_Init))dlsym(RTLD_NEXT, "MPI_Init"))(count, words);
    sleep(25);
    return code;
}
