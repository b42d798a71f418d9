/* LD_PRELOAD: the file system gives all files the mode ONE_MODE and all directories 0770, and refuses to change a mode. */
#include "operations.h"

long fault(struct operation *op) {
    if (is(op, "chmod")) return fail(op, EPERM);
    long result = perform(op);
    if (result < 0) return result;
    if (is(op, "mkdir")) return fchmodat(op->fd, op->name, 0770, 0);
    if (is(op, "open") && op->flags & O_CREAT) {
        fire("one mode", path_of(op));
        fchmod(result, strtol(getenv("ONE_MODE"), 0, 8));
    }
    return result;
}
