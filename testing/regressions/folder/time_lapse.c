/* From the second $LAPSE_FROM on, the date runs a hundred times as fast. Other clocks are left alone. */
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *now) {
    int result = syscall(SYS_clock_gettime, clock, now);
    if (clock == CLOCK_REALTIME) now->tv_sec += 99 * (now->tv_sec - atol(getenv("LAPSE_FROM")) + now->tv_nsec / 1e9);
    return result;
}
