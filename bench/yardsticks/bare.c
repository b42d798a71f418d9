/*
 * The limit, with none of Sheaf's code: bytes go from memory over TCP to disks, and are synced.
 *
 *   bare sink PORT DIR ADDRESS            stores what it gets at ADDRESS with direct writes; DIR "-" drops it
 *   bare send MIB START PORT HOST...      at Unix time START, sends MIB to the hosts and prints the seconds
 *
 * A sender has one connection to each host, and each takes the next MiB when it has room, so slow hosts get less.
 * For the limit of a save with parity, send 1.125 times its bytes. Beyond 2,200 MiB it sends the same memory again.
 * BARE_ZEROCOPY=1 sends without a copy. Build it with `cc -O2 -pthread`.
 */
#define _GNU_SOURCE
#include <err.h>
#include <errno.h>
#include <fcntl.h>
#include <netdb.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

enum { MIB = 1 << 20, SEND_BUFFER = MIB, MOST_HELD = 2200 };
static const char *folder;
static char *data;
static long total;
static atomic_long next;
static int send_flags;

static double now(void) {
    struct timespec t;
    clock_gettime(CLOCK_REALTIME, &t);
    return t.tv_sec + t.tv_nsec / 1e9;
}

static char *huge_pages(size_t bytes) {
    char *memory = aligned_alloc(2 * MIB, bytes);
    if (!memory) err(1, "memory");
    madvise(memory, bytes, MADV_HUGEPAGE);
    return memory;
}

static void *store(void *argument) {
    int link = (intptr_t)argument, file = -1;
    char *buffer = huge_pages(2 * MIB);
    if (strcmp(folder, "-") && (file = open(folder, O_TMPFILE | O_WRONLY | O_DIRECT, 0600)) < 0) err(1, "%s", folder);
    while (recv(link, buffer, MIB, MSG_WAITALL) == MIB)
        if (file >= 0 && write(file, buffer, MIB) != MIB) err(1, "write");
    if (file >= 0 && fdatasync(file)) err(1, "sync");
    send(link, "", 1, MSG_NOSIGNAL);
    close(link);
    sleep(3); /* Freeing the file must not slow those who still write. */
    close(file);
    free(buffer);
    return NULL;
}

static void *feed(void *argument) {
    int link = (intptr_t)argument;
    char control[256];
    for (long index; (index = next++) < total;)
        for (ssize_t done = 0, sent; done < MIB; done += sent) {
            if ((sent = send(link, data + index % MOST_HELD * MIB + done, MIB - done, send_flags)) < 0) {
                if (errno != ENOBUFS) err(1, "send");
                sent = 0;
            }
            while (send_flags && recvmsg(link, &(struct msghdr){.msg_control = control, .msg_controllen = sizeof control},
                                         MSG_ERRQUEUE | MSG_DONTWAIT) >= 0) {}
        }
    shutdown(link, SHUT_WR);
    if (recv(link, control, 1, 0) != 1) errx(1, "a sink did not confirm");
    return NULL;
}

static int open_link(const char *host, const char *port, int is_sender) {
    struct addrinfo *found, hints = {.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
    int link = socket(AF_INET, SOCK_STREAM, 0);
    if (getaddrinfo(host, port, &hints, &found)) errx(1, "unknown host %s", host);
    setsockopt(link, SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int));
    setsockopt(link, SOL_SOCKET, SO_ZEROCOPY, &(int){1}, sizeof(int));
    if (is_sender) setsockopt(link, SOL_SOCKET, SO_SNDBUF, &(int){SEND_BUFFER}, sizeof(int));
    if (is_sender ? connect(link, found->ai_addr, found->ai_addrlen) : bind(link, found->ai_addr, found->ai_addrlen) || listen(link, 1024))
        err(1, "%s:%s", host, port);
    return link;
}

int main(int argc, char **argv) {
    if (argc == 5 && !strcmp(argv[1], "sink")) {
        folder = argv[3];
        for (int listener = open_link(argv[4], argv[2], 0);;) {
            pthread_t thread;
            pthread_create(&thread, NULL, store, (void *)(intptr_t)accept(listener, NULL, NULL));
            pthread_detach(thread);
        }
    }
    if (argc < 6 || strcmp(argv[1], "send")) errx(2, "usage: bare sink PORT DIR ADDRESS | bare send MIB START PORT HOST...");
    total = atol(argv[2]);
    send_flags = getenv("BARE_ZEROCOPY") ? MSG_ZEROCOPY : 0;
    long held = total < MOST_HELD ? total + total % 2 : MOST_HELD;
    data = huge_pages(held * MIB);
    for (uint64_t i = 0; i < (uint64_t)held * MIB / 8; i++) ((uint64_t *)data)[i] = (i ^ i >> 7) * 0x9E3779B97F4A7C15;

    int count = argc - 5, links[count];
    pthread_t threads[count];
    for (int i = 0; i < count; i++) links[i] = open_link(argv[5 + i], argv[4], 1);
    double start = atof(argv[3]), late = now() - start;
    if (late < 0) usleep(-late * 1e6);
    for (int i = 0; i < count; i++) pthread_create(&threads[i], NULL, feed, (void *)(intptr_t)links[i]);
    for (int i = 0; i < count; i++) pthread_join(threads[i], NULL);
    printf("{\"seconds\": %.2f, \"late\": %s}\n", now() - start, late > 0 ? "true" : "false");
}
