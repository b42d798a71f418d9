/* LD_PRELOAD: while the file $SHIM_DIR/N.slow-reads exists, the disk of `sheaf server --id N` takes 3 s for each large read, which is not yet a hang. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static char flag[4096];

__attribute__((constructor)) static void init(int argc, char **argv) {
    if (argc > 3 && !strcmp(argv[1], "server")) snprintf(flag, sizeof flag, "%s/%s.slow-reads", getenv("SHIM_DIR"), argv[3]);
}

ssize_t pread64(int fd, void *to, size_t length, off64_t offset) {
    if (*flag && length >= 1 << 18 && !access(flag, F_OK)) sleep(3);
    return ((__typeof__(&pread64))dlsym(RTLD_NEXT, "pread64"))(fd, to, length, offset);
}
