/* Saves and restarts 2 MB a rank. After joining and at the end it copies what the kernel says of its
 * memory into the files RANK.MOMENT.status and RANK.MOMENT.maps.
 * It also does so just before the library maps each shared window, as the moments 0, 1 and so on.
 * With -DWITHOUT_SHEAF it has the same data, and no library. With an argument, it takes that many
 * bytes for a moment as the first call begins, as a wasteful library might. */

#define _GNU_SOURCE

#include <assert.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "sheaf.h"

enum { PIECES = 50, LENGTH = 40000 };

static sheaf_piece pieces[PIECES];
static char buffer[PIECES * LENGTH];

static void copy(const char *moment, const char *file) {
    char path[64];
    snprintf(path, sizeof path, "/proc/self/%s", file);
    FILE *from = fopen(path, "r");
    snprintf(path, sizeof path, "%s.%s.%s", getenv("SHEAF_RANK"), moment, file);
    FILE *to = fopen(path, "w");
    for (int byte; (byte = getc(from)) != EOF;) putc(byte, to);
    assert(fclose(from) == 0 && fclose(to) == 0);
}

static void record(const char *moment) {
    copy(moment, "status");
    copy(moment, "maps");
}

/* The library calls this in place of the C library's. */
void *mmap(void *address, size_t length, int access, int flags, int file, off_t offset) {
    static atomic_int windows;
    if (flags & MAP_SHARED) {
        char moment[16];
        snprintf(moment, sizeof moment, "%d", windows++);
        record(moment);
    }
    return (void *)syscall(SYS_mmap, address, length, access, flags, file, offset);
}

/* Code is counted once for the node, and in full. What a rank first ran in a call would be counted again
 * as its own, so all of it is made resident beforehand. */
static void touch_code(void) {
    FILE *maps = fopen("/proc/self/maps", "r");
    char line[4200], access[5];
    unsigned long start, end, inode;
    while (fgets(line, sizeof line, maps)) {
        assert(sscanf(line, "%lx-%lx %4s %*s %*s %lu", &start, &end, access, &inode) == 4);
        if (!inode || access[0] != 'r' || access[1] == 'w') continue;
        for (; start < end; start += getpagesize()) (void)*(volatile char *)start;
    }
    assert(fclose(maps) == 0);
}

static void waste(size_t length) {
    int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE;
    assert(munmap(mmap(NULL, length, PROT_READ | PROT_WRITE, flags, -1, 0), length) == 0);
}

int main(int count, char **arguments) {
    uint64_t rank = atoi(getenv("SHEAF_RANK"));
    for (uint64_t index = 0; index < PIECES; index++)
        pieces[index] = (sheaf_piece){(rank * PIECES + index) * LENGTH, LENGTH};
    memset(buffer, 1, sizeof buffer);
    touch_code();
#ifdef WITHOUT_SHEAF
    (void)count, (void)arguments, (void)waste;
    record("bare");
#else
    sheaf_job *job;
    uint64_t size = atoi(getenv("SHEAF_SIZE")), newest = 0;
    assert(sheaf_join(&job) == SHEAF_OK);
    record("joined");
    if (count > 1) waste(atol(arguments[1]));
    assert(sheaf_write_all(job, "f", 1, size * sizeof buffer, pieces, PIECES, buffer) == SHEAF_OK);
    assert(sheaf_read_all(job, "f", &newest, pieces, PIECES, buffer) == SHEAF_OK);
    record("called");
    sheaf_leave(job);
    record("left");
#endif
}
