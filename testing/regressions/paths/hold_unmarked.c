/* LD_PRELOAD: once the mark of a copy back has been removed, GATE.ready is made, and the call waits for GATE. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/xattr.h>
#include <unistd.h>

int fremovexattr(int file, const char *name) {
    int result = ((__typeof__(&fremovexattr))dlsym(RTLD_NEXT, "fremovexattr"))(file, name);
    if (result || !strstr(name, "sheaf.copy-back")) return result;
    char ready[4200];
    sprintf(ready, "%s.ready", getenv("GATE"));
    close(open(ready, O_WRONLY | O_CREAT, 0666));
    for (int tries = 0; tries < 30000 && access(getenv("GATE"), F_OK); tries++) usleep(10000);
    return 0;
}
