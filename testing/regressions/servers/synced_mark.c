/* LD_PRELOAD: each sync of a server's catalog.m copies it to catalog.m.synced, which is then what a power cut would leave. */
#include "operations.h"

#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <unistd.h>

long fault(struct operation *op) {
    if (server_id && is(op, "write") && is_on(op, "*/catalog.m")) fire("watched", path_of(op));
    if (server_id && is(op, "fsync") && is_on(op, "*/catalog.m")) {
        char name[PATH_MAX], bytes[4096];
        snprintf(name, sizeof name, "%s.synced", path_of(op));
        int from = open(path_of(op), O_RDONLY), to = open(name, O_WRONLY | O_CREAT, 0600);
        ssize_t length = read(from, bytes, sizeof bytes);
        if (length < 0 || write(to, bytes, length) != length) abort();
        close(from);
        close(to);
    }
    return perform(op);
}
