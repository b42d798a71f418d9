/* Makes each kind of large call under a limit on memory, and a small save after each.
 *
 *   program as|data VICTIM KIB SCALE
 *
 * Rank VICTIM, or every rank if that is -1, may map only KIB more once it has joined and made its
 * own buffers. SCALE multiplies the size of the calls. Each rank prints its status for each call.
 * A VICTIM of -2 limits nobody, and saves what the others read. */
#define _GNU_SOURCE
#include <sheaf.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#define CHECK(holds) \
    ((holds) ? (void)0 : (fprintf(stderr, "line %d: %s\n", __LINE__, sheaf_last_error()), exit(1)))

enum { EVERY_RANK = -1, NOBODY = -2, KINDS = 8 };
/* A limit that is never reached. With it the library behaves as under `ulimit`, from the start. */
static const rlim_t FAR = (rlim_t)1 << 46;

typedef struct {
    const char *file;
    sheaf_piece *pieces;
    size_t count;
    uint64_t bytes, file_size;
    unsigned char *buffer;
} Call;

static sheaf_job *job;
static int rank, ranks, resource;

static void set_limit(rlim_t bytes) {
    struct rlimit limit;
    CHECK(getrlimit(resource, &limit) == 0);
    limit.rlim_cur = bytes < limit.rlim_max ? bytes : limit.rlim_max;
    CHECK(setrlimit(resource, &limit) == 0);
}

static rlim_t mapped_bytes(void) {
    const char *format = resource == RLIMIT_AS ? "VmSize: %lu" : "VmData: %lu";
    FILE *status = fopen("/proc/self/status", "r");
    char line[256];
    unsigned long kib = 0;
    while (fgets(line, sizeof line, status) && sscanf(line, format, &kib) != 1) {}
    fclose(status);
    return (rlim_t)kib << 10;
}

static unsigned char byte_at(uint64_t position) { return (position + rank) % 251; }

/* `count` pieces of `length`, dealt to the ranks in turn. A rank that `is_idle` leaves its out. */
static Call dealt(const char *file, size_t count, uint64_t length, int is_idle) {
    Call call = {.file = file, .count = is_idle ? 0 : count, .file_size = count * length * ranks};
    call.bytes = call.count * length;
    call.pieces = malloc(call.count * sizeof(sheaf_piece) + 1);
    call.buffer = malloc(call.bytes + 1);
    for (size_t at = 0; at < call.count; at++)
        call.pieces[at] = (sheaf_piece){(at * ranks + rank) * length, length};
    for (uint64_t at = 0; at < call.bytes; at++) call.buffer[at] = byte_at(at);
    return call;
}

/* Numbers rise from run to run, so that all runs can share their files. */
static uint64_t next_number(const char *file) {
    uint64_t newest = 0;
    int status = sheaf_read_all(job, file, &newest, NULL, 0, NULL);
    CHECK(status == SHEAF_OK || status == SHEAF_NOT_COMMITTED);
    return newest + 1;
}

static int save(const Call *call, uint64_t number) {
    return sheaf_write_all(job, call->file, number, call->file_size, call->pieces, call->count,
                           call->buffer);
}

static int save_snapshot(const Call *call, uint64_t number) {
    CHECK(sheaf_begin_write(job, call->file, number, call->file_size, call->pieces, call->count,
                            call->buffer, SHEAF_SNAPSHOT) == SHEAF_OK);
    return sheaf_wait(job);
}

static int read_back(const Call *call) {
    uint64_t newest = 0;
    memset(call->buffer, 0, call->bytes);
    int status = sheaf_read_all(job, call->file, &newest, call->pieces, call->count, call->buffer);
    for (uint64_t at = 0; at < call->bytes; at++) {
        CHECK(status != SHEAF_OK || call->buffer[at] == byte_at(at));
        call->buffer[at] = byte_at(at);
    }
    return status;
}

static void report(const char *what, int status) {
    char line[1024];
    int length = snprintf(line, sizeof line, "%s: %d %s\n", what, status, sheaf_last_error());
    CHECK(write(STDOUT_FILENO, line, length) == length);
}

/* The saves that were refused. They are looked for once there is memory for that. */
static struct {
    const char *file;
    uint64_t number;
} refused[KINDS];
static int refusals;

static void report_save(const char *what, const char *file, uint64_t number, int status) {
    report(what, status);
    if (status == SHEAF_OK) return;
    refused[refusals].file = file;
    refused[refusals++].number = number;
}

static void check_that_no_refused_save_has_committed(void) {
    for (int at = 0; at < refusals; at++) {
        int status = sheaf_read_all(job, refused[at].file, &refused[at].number, NULL, 0, NULL);
        CHECK(status == SHEAF_NOT_COMMITTED);
    }
}

/* Whether the process listens on a local socket, as a node's leader does. */
static int leads(int pid) {
    enum { LISTENING = 0x10000, DESCRIPTORS = 64 };
    unsigned long own[DESCRIPTORS] = {0}, flags, inode;
    char path[64], line[512];
    struct stat found;
    for (int at = 0; at < DESCRIPTORS; at++) {
        snprintf(path, sizeof path, "/proc/%d/fd/%d", pid, at);
        if (stat(path, &found) == 0 && S_ISSOCK(found.st_mode)) own[at] = found.st_ino;
    }
    FILE *sockets = fopen("/proc/net/unix", "r");
    int is_listening = 0;
    while (fgets(line, sizeof line, sockets)) {
        if (sscanf(line, "%*s %*s %*s %lx %*s %*s %lu", &flags, &inode) != 2) continue;
        for (int at = 0; at < DESCRIPTORS; at++)
            is_listening |= flags == LISTENING && inode && own[at] == inode;
    }
    fclose(sockets);
    return is_listening;
}

/* The first rank of a node to join leads it. The even one leaves its id in a link for the other. */
static void let_even_ranks_lead(void) {
    int own = atoi(getenv("SHEAF_RANK"));
    char link[64], pid[16] = "";
    snprintf(link, sizeof link, "leader-%d", own / 2);
    if (own % 2 == 0) {
        snprintf(pid, sizeof pid, "%d", getpid());
        CHECK(symlink(pid, link) == 0);
        return;
    }
    while (readlink(link, pid, sizeof pid - 1) < 0 || !leads(atoi(pid))) usleep(10000);
    CHECK(unlink(link) == 0);
}

int main(int argc, char **argv) {
    CHECK(argc == 5);
    resource = strcmp(argv[1], "as") == 0 ? RLIMIT_AS : RLIMIT_DATA;
    int victim = atoi(argv[2]);
    rlim_t kib = atol(argv[3]);
    size_t scale = atol(argv[4]);
    set_limit(FAR);
    let_even_ranks_lead();
    CHECK(sheaf_join(&job) == SHEAF_OK);
    rank = sheaf_rank(job);
    ranks = sheaf_size(job);

    /* The leaders have no tiny pieces, so their copies of the others' lists are what fails. */
    Call tiny = dealt("tiny", 200000 * scale, 2, rank % 2 == 0);
    Call mixed = dealt("mixed", 16 * scale, 60000, 0);
    Call whole = dealt("whole", 1, 3000000 * scale, 0);
    Call small = dealt("small", 10, 100, 0);
    size_t block_count = 5000 * scale;
    sheaf_array *blocks = malloc(block_count * sizeof *blocks);
    for (size_t at = 0; at < block_count; at++)
        blocks[at] = (sheaf_array){.name = "cells", .data = whole.buffer, .type = SHEAF_UINT8,
                                   .axes = 1, .shape = {block_count * ranks},
                                   .start = {at * ranks + rank}, .count = {1}};
    uint64_t number = next_number("small");

    if (victim == NOBODY) {
        CHECK(!save(&tiny, number) && !save(&mixed, number) && !save(&whole, number));
        CHECK(!save(&small, number));
        return sheaf_leave(job);
    }
    if (victim == rank || victim == EVERY_RANK) set_limit(mapped_bytes() + (kib << 10));
    /* A collective call, so that no list reaches a leader before that has its limit. */
    next_number("small");
    for (int step = 0; step < KINDS; step++, number++) {
        /* Each kind comes first in some runs, when the library has yet to start its threads. */
        switch ((step + kib) % KINDS) {
        case 0: report_save("save tiny", "tiny", number, save(&tiny, number)); break;
        case 1: report("read tiny", read_back(&tiny)); break;
        case 2: report_save("save mixed", "mixed", number, save(&mixed, number)); break;
        case 3: report("read mixed", read_back(&mixed)); break;
        case 4: report_save("save whole", "whole", number, save(&whole, number)); break;
        case 5: report("read whole", read_back(&whole)); break;
        case 6:
            report_save("save blocks", "blocks", number,
                        sheaf_save(job, "blocks", number, blocks, block_count));
            break;
        case 7: report_save("save snapshot", "mixed", number, save_snapshot(&mixed, number)); break;
        }
        CHECK(save(&small, number) == SHEAF_OK);
    }

    /* A failure leaves no stale list behind: the same pieces work once there is room. */
    int status = read_back(&tiny);
    set_limit(FAR);
    /* A collective call, so that no list reaches a leader that still has its limit. */
    next_number("small");
    CHECK(status == SHEAF_OK || read_back(&tiny) == SHEAF_OK);
    check_that_no_refused_save_has_committed();
    return sheaf_leave(job);
}
