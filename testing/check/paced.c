/* LD_PRELOAD: a disk that moves $CHECK_PACED_BYTES a second, in one queue for reads and writes. The file $CHECK_PACED says until when
 * that queue is busy, so all the processes that name one file share one disk. Short calls pass, and so do all
 * unless the file $CHECK_PACED_WHILE exists. */
#include "operations.h"

#include <stdatomic.h>
#include <sys/mman.h>
#include <time.h>

enum { SHORTEST = 1 << 16 };

static _Atomic long *busy_until;

__attribute__((constructor)) static void map_queue(void) {
    int fd = getenv("CHECK_PACED") ? syscall(SYS_openat, AT_FDCWD, getenv("CHECK_PACED"), O_RDWR) : -1;
    if (fd < 0) return;
    busy_until = mmap(0, sizeof *busy_until, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    syscall(SYS_close, fd);
}

static void wait_in_queue(size_t length) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    long now = time.tv_sec * 1000000 + time.tv_nsec / 1000;
    long takes = length * 1e6 / atof(getenv("CHECK_PACED_BYTES"));
    long before = *busy_until, after;
    do after = (before > now ? before : now) + takes;
    while (!atomic_compare_exchange_weak(busy_until, &before, after));
    usleep(after - now);
}

long fault(struct operation *op) {
    bool is_long = busy_until && is(op, "read write") && length_of(op) >= SHORTEST;
    if (is_long && is_on(op, "*/disk/@(store|server-+([0-9]))/*") && has_flag("CHECK_PACED_WHILE")) wait_in_queue(length_of(op));
    return perform(op);
}
