/* Acts as a firewall that rejects for 3 s, from just after the first connection to a port that is not among the SPARED_PORTS.
   With RESETS, it rejects that connection too, and resets those that the process has accepted. It then makes the file of that name. */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <dlfcn.h>
#include <errno.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

#include "fired.h"

static atomic_long rejects_until;

static int is_spared(const struct sockaddr_in *address) {
    char port[16];
    snprintf(port, sizeof port, " %d ", ntohs(address->sin_port));
    return strstr(getenv("SPARED_PORTS"), port) != NULL;
}

/* Connecting to no address drops a connection with a reset. */
static void reset_connections(int (*real)(int, const struct sockaddr *, socklen_t)) {
    struct sockaddr nowhere = {.sa_family = AF_UNSPEC};
    for (int socket = 0; socket < 1024; socket++) {
        struct sockaddr_in peer;
        socklen_t length = sizeof peer;
        if (getpeername(socket, (struct sockaddr *)&peer, &length) || peer.sin_family != AF_INET || is_spared(&peer))
            continue;
        if (!real(socket, &nowhere, sizeof nowhere))
            fclose(fopen(getenv("RESETS"), "w"));
    }
}

int connect(int socket, const struct sockaddr *address, socklen_t length) {
    int (*real)(int, const struct sockaddr *, socklen_t) = dlsym(RTLD_NEXT, "connect");
    if (address->sa_family != AF_INET || is_spared((const struct sockaddr_in *)address))
        return real(socket, address, length);
    long until = 0;
    int is_first = atomic_compare_exchange_strong(&rejects_until, &until, time(NULL) + 3);
    if (is_first && getenv("RESETS"))
        reset_connections(real);
    if (is_first ? getenv("RESETS") != NULL : time(NULL) < until) {
        fire("a refusal", "");
        errno = ECONNREFUSED;
        return -1;
    }
    return real(socket, address, length);
}

/* With RESETS, the other end must not get through meanwhile either. */
int accept4(int listener, struct sockaddr *address, socklen_t *length, int flags) {
    int (*real)(int, struct sockaddr *, socklen_t *, int) = dlsym(RTLD_NEXT, "accept4");
    int socket = real(listener, address, length, flags);
    if (socket >= 0 && getenv("RESETS") && time(NULL) < rejects_until)
        reset_connections(dlsym(RTLD_NEXT, "connect"));
    return socket;
}
