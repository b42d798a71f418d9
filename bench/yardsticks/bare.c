/*
 * The limit, with none of Sheaf's code: bytes go from memory over TCP to disks, and are synced.
 *
 *   bare sink PORT DIR ADDRESS            stores what it gets at ADDRESS with direct writes; DIR "-" drops it
 *   bare send MIB START PORT HOST...      at Unix time START, sends MIB to the hosts and prints the seconds
 *
 * With START "-", a sender prints a line once it is ready, and then reads the time from its standard input.
 * A sink that fails, or takes nothing for 20 s, ends only that connection. The sender prints how many MiB went unconfirmed.
 * A sender has one connection to each host, and each takes the next MiB when it has room, so slow hosts get less.
 * For the limit of a save with parity, send 1.125 times its bytes. Beyond 2,200 MiB it sends the same memory again.
 * BARE_ZEROCOPY=1 sends without a copy. Build it with `cc -O2 -pthread`.
 */
#define _GNU_SOURCE
#include <err.h>
#include <errno.h>
#include <fcntl.h>
#include <netdb.h>
#include <netinet/tcp.h>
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

enum { MIB = 1 << 20, SEND_BUFFER = MIB, MOST_HELD = 2200, DIAL_SECONDS = 8, STALL_SECONDS = 20 };
struct sink {
    const char *host, *port;
    int link;
};
static const char *folder;
static char *data;
static long total;
static atomic_long next, confirmed;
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
    int is_well = !strcmp(folder, "-") || (file = open(folder, O_TMPFILE | O_WRONLY | O_DIRECT, 0600)) >= 0;
    while (is_well && recv(link, buffer, MIB, MSG_WAITALL) == MIB) is_well = file < 0 || write(file, buffer, MIB) == MIB;
    if (is_well && (file < 0 || !fdatasync(file))) send(link, "", 1, MSG_NOSIGNAL);
    else warn("cannot write to %s", folder);
    close(link);
    sleep(3); /* Freeing the file must not slow those who still write. */
    close(file);
    free(buffer);
    return NULL;
}

static void *feed(void *argument) {
    struct sink *sink = argument;
    char control[256];
    long taken = 0;
    if (sink->link < 0) return NULL;
    for (long index; (index = next++) < total; taken++)
        for (ssize_t done = 0, sent; done < MIB; done += sent) {
            if ((sent = send(sink->link, data + index % MOST_HELD * MIB + done, MIB - done, send_flags | MSG_NOSIGNAL)) < 0) {
                if (errno != ENOBUFS) return warn("%s", sink->host), NULL;
                sent = 0;
            }
            while (send_flags && recvmsg(sink->link, &(struct msghdr){.msg_control = control, .msg_controllen = sizeof control},
                                         MSG_ERRQUEUE | MSG_DONTWAIT) >= 0) {}
        }
    shutdown(sink->link, SHUT_WR);
    if (recv(sink->link, control, 1, 0) == 1) confirmed += taken;
    else warnx("%s did not confirm", sink->host);
    return NULL;
}

/* Connects or listens. Gives -1 if it cannot. */
static int open_link(const char *host, const char *port, int is_sender) {
    struct addrinfo *found, hints = {.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
    int link = socket(AF_INET, SOCK_STREAM, 0);
    if (getaddrinfo(host, port, &hints, &found)) errx(1, "unknown host %s", host);
    setsockopt(link, SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int));
    setsockopt(link, SOL_SOCKET, SO_ZEROCOPY, &(int){1}, sizeof(int));
    if (is_sender) {
        setsockopt(link, SOL_SOCKET, SO_SNDBUF, &(int){SEND_BUFFER}, sizeof(int));
        setsockopt(link, IPPROTO_TCP, TCP_USER_TIMEOUT, &(int){DIAL_SECONDS * 1000}, sizeof(int));
    }
    if (is_sender ? connect(link, found->ai_addr, found->ai_addrlen) : bind(link, found->ai_addr, found->ai_addrlen) || listen(link, 1024))
        return warn("%s:%s", host, port), close(link), -1;
    if (is_sender) {
        setsockopt(link, IPPROTO_TCP, TCP_USER_TIMEOUT, &(int){STALL_SECONDS * 1000}, sizeof(int));
        setsockopt(link, SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){.tv_sec = STALL_SECONDS}, sizeof(struct timeval));
    }
    return link;
}

static void *dial(void *argument) {
    struct sink *sink = argument;
    sink->link = open_link(sink->host, sink->port, 1);
    return NULL;
}

static void for_all_at_once(void *(*work)(void *), struct sink *sinks, int count) {
    pthread_t threads[count];
    for (int i = 0; i < count; i++) pthread_create(&threads[i], NULL, work, &sinks[i]);
    for (int i = 0; i < count; i++) pthread_join(threads[i], NULL);
}

int main(int argc, char **argv) {
    if (argc == 5 && !strcmp(argv[1], "sink")) {
        folder = argv[3];
        for (int listener = open_link(argv[4], argv[2], 0);;) {
            if (listener < 0) return 1;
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

    int count = argc - 5;
    struct sink sinks[count];
    for (int i = 0; i < count; i++) sinks[i] = (struct sink){.host = argv[5 + i], .port = argv[4]};
    for_all_at_once(dial, sinks, count);
    double start = atof(argv[3]);
    if (!strcmp(argv[3], "-") && (puts("ready") < 0 || fflush(stdout) || scanf("%lf", &start) != 1)) errx(1, "no time to start at");
    double late = now() - start;
    if (late < 0) usleep(-late * 1e6);
    for_all_at_once(feed, sinks, count);
    printf("{\"seconds\": %.2f, \"late\": %s, \"unconfirmed\": %ld}\n", now() - start, late > 0 ? "true" : "false", total - confirmed);
    return confirmed != total;
}
