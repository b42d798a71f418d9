/* Acts as a firewall that rejects for 3 s, from just after the first connection to a port that is not among the SPARED_PORTS. */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <dlfcn.h>
#include <errno.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

static atomic_long rejects_until;

int connect(int socket, const struct sockaddr *address, socklen_t length) {
    int (*real)(int, const struct sockaddr *, socklen_t) = dlsym(RTLD_NEXT, "connect");
    if (address->sa_family != AF_INET)
        return real(socket, address, length);
    char port[16];
    snprintf(port, sizeof port, " %d ", ntohs(((const struct sockaddr_in *)address)->sin_port));
    if (strstr(getenv("SPARED_PORTS"), port))
        return real(socket, address, length);
    long until = 0;
    if (!atomic_compare_exchange_strong(&rejects_until, &until, time(NULL) + 3) && time(NULL) < until) {
        errno = ECONNREFUSED;
        return -1;
    }
    return real(socket, address, length);
}
