/* LD_PRELOAD: a sleep of 6 s makes $GATE.ready, and lasts until there is $GATE. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static int is_held(const struct timespec *time) {
    char ready[4200];
    if (time->tv_sec != 6) return 0;
    sprintf(ready, "%s.ready", getenv("GATE"));
    close(open(ready, O_WRONLY | O_CREAT, 0666));
    for (int tries = 0; tries < 30000 && access(getenv("GATE"), F_OK); tries++) usleep(10000);
    return 1;
}

int nanosleep(const struct timespec *time, struct timespec *left) {
    return is_held(time) ? 0 : ((__typeof__(nanosleep) *)dlsym(RTLD_NEXT, "nanosleep"))(time, left);
}

int clock_nanosleep(clockid_t clock, int flags, const struct timespec *time, struct timespec *left) {
    return is_held(time) ? 0 : ((__typeof__(clock_nanosleep) *)dlsym(RTLD_NEXT, "clock_nanosleep"))(clock, flags, time, left);
}
