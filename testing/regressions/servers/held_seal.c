/* LD_PRELOAD: while the file $HELD_SEAL exists, a server's sync of a checkpoint's data waits. Its small files sync at once. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int fdatasync(int file) {
    char link[64], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    int is_data = readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".open");
    while (is_data && !access(getenv("HELD_SEAL"), F_OK)) usleep(10000);
    return ((int (*)(int))dlsym(RTLD_NEXT, "fdatasync"))(file);
}
