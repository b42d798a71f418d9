/* LD_PRELOAD: keeps the layer's hubs from listening. Only they ask for the longest queue on a program's main thread. */
#define _GNU_SOURCE
#include <errno.h>
#include <limits.h>
#include <sys/syscall.h>
#include <unistd.h>

int listen(int socket, int queue) {
    if (queue != INT_MAX || gettid() != getpid()) return syscall(SYS_listen, socket, queue);
    errno = EADDRINUSE;
    return -1;
}
