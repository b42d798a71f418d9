/* LD_PRELOAD: appends each abstract name that is bound to the file BOUND_NAMES. Any user sees them in /proc/net/unix, if he looks in time. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { AF_UNIX = 1, NAME = 3 };

int bind(int fd, const char *address, unsigned length) {
    if (length > NAME && address[0] == AF_UNIX && !address[NAME - 1]) {
        int log = open(getenv("BOUND_NAMES"), O_CREAT | O_WRONLY | O_APPEND, 0644);
        dprintf(log, "%.*s\n", (int)(length - NAME), address + NAME);
        close(log);
    }
    return ((__typeof__(&bind))dlsym(RTLD_NEXT, "bind"))(fd, address, length);
}
