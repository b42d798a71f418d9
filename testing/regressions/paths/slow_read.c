/* LD_PRELOAD: the first pread of 7 bytes makes $GATE.ready, and waits for $GATE. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

ssize_t pread(int descriptor, void *bytes, size_t length, off_t at) {
    char ready[4200];
    if (length == 7 && getenv("GATE")) {
        sprintf(ready, "%s.ready", getenv("GATE"));
        close(open(ready, O_WRONLY | O_CREAT, 0666));
        for (int tries = 0; tries < 30000 && access(getenv("GATE"), F_OK); tries++) usleep(10000);
    }
    return ((__typeof__(pread) *)dlsym(RTLD_NEXT, "pread"))(descriptor, bytes, length, at);
}
