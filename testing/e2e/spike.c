/* Preloaded, it gives each process that has the argument $SPIKE_IN a short peak of $SPIKE_MB MB,
 * when that process first sends bulk data. */

#define _GNU_SOURCE
#include <stdatomic.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

static atomic_size_t spike;

__attribute__((constructor)) static void choose(int count, char **arguments) {
    for (int index = 1; index < count; index++)
        if (!strcmp(arguments[index], getenv("SPIKE_IN"))) spike = atol(getenv("SPIKE_MB")) * 1000000;
}

ssize_t sendmsg(int socket, const struct msghdr *message, int flags) {
    size_t length = 0;
    for (size_t part = 0; part < message->msg_iovlen; part++) length += message->msg_iov[part].iov_len;
    size_t bytes = length >= 16000 ? atomic_exchange(&spike, 0) : 0;
    int kind = MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE;
    if (bytes) munmap(mmap(NULL, bytes, PROT_READ | PROT_WRITE, kind, -1, 0), bytes);
    return syscall(SYS_sendmsg, socket, message, flags);
}
