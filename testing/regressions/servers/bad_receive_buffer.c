/* LD_PRELOAD: bad memory in one process. While the file $BAD_MEMORY_DIR/ROLE-N exists, `sheaf ROLE --id N` finds one bit flipped in
 * some of the bulk data that it has just received, whether that was copied into its buffer or read straight into it. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdint.h>
#include <stdlib.h>

#include "fired.h"

enum { MOST_FLIPS = 3, SHORTEST = 8192, MIB = 1 << 20, BAD_OFFSET = 300000 };

static char flag[4200];
static void *(*real_move)(void *, const void *, size_t);

__attribute__((constructor)) static void begin(int count, char **words) {
    for (int i = 2; i + 1 < count; i++)
        if (!strcmp(words[i], "--id")) snprintf(flag, sizeof flag, "%s/%s-%s", getenv("BAD_MEMORY_DIR"), words[1], words[i + 1]);
}

/* The buffers of bulk data are mapped by themselves, far above the heap. One byte of each MiB there is bad. */
static void spoil(char *bytes, size_t length) {
    static _Atomic int flips;
    uintptr_t at = (uintptr_t)bytes;
    uintptr_t bad = at - at % MIB + BAD_OFFSET;
    if (!*flag || length < SHORTEST || bytes < (char *)sbrk(0) + (1l << 32) || bad < at || bad >= at + length) return;
    if (access(flag, F_OK) || flips++ >= MOST_FLIPS) return;
    *(char *)bad ^= 1;
    fire(strrchr(flag, '/') + 1, "a receive buffer");
}

void *memcpy(void *to, const void *from, size_t length) {
    if (!real_move) real_move = dlsym(RTLD_NEXT, "memmove");
    real_move(to, from, length);
    spoil(to, length);
    return to;
}

ssize_t recv(int fd, void *to, size_t room, int flags) {
    ssize_t got = syscall(SYS_recvfrom, fd, to, room, flags, 0, 0);
    if (got > 0) spoil(to, got);
    return got;
}
