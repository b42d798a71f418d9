/* Puts the monotonic clock of process PID forward by as many seconds as the file $CLOCK_JUMPS/PID has bytes. */
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    char path[4096];
    struct stat jump;
    int error = errno;
    snprintf(path, sizeof path, "%s/%d", getenv("CLOCK_JUMPS"), getpid());
    off_t seconds = clock == CLOCK_MONOTONIC && stat(path, &jump) == 0 ? jump.st_size : 0;
    errno = error;
    int result = syscall(SYS_clock_gettime, clock, time);
    if (result == 0) time->tv_sec += seconds;
    return result;
}
