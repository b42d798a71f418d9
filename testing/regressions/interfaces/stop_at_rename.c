/* LD_PRELOAD: the process stops itself just before the rename that follows its first STOP_AFTER. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <signal.h>
#include <stdlib.h>

int renameat(int a, const char *from, int b, const char *to) {
    static int done;
    if (done++ == atoi(getenv("STOP_AFTER"))) raise(SIGSTOP);
    return ((__typeof__(&renameat))dlsym(RTLD_NEXT, "renameat"))(a, from, b, to);
}

int rename(const char *from, const char *to) { return renameat(AT_FDCWD, from, AT_FDCWD, to); }
