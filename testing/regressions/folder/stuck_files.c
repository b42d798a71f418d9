/* Plays a storage target that stops for good once the file $STUCK exists. Only names still answer there.
 * $STUCK_ON says which of the store's files it holds: all that are "old" by then, or every fourth "new" one.
 * With "old-syncs" the old ones can still be read. */
#include "operations.h"

static bool is_stuck(struct operation *op) {
    struct statx flag, file;
    const char *which = getenv("STUCK_ON"), *path = path_of(op);
    if (!strstr(path, "/store/") || syscall(SYS_statx, AT_FDCWD, getenv("STUCK"), 0, STATX_BTIME, &flag)) return false;
    if (syscall(SYS_statx, AT_FDCWD, path, 0, STATX_BASIC_STATS | STATX_BTIME, &file) || !S_ISREG(file.stx_mode)) return false;
    bool is_old = (file.stx_btime.tv_sec - flag.stx_btime.tv_sec) * 1e9 + file.stx_btime.tv_nsec < flag.stx_btime.tv_nsec;
    if (!strcmp(which, "old-syncs")) return is_old && is(op, "fsync");
    if (!strcmp(which, "old")) return is_old;
    return !is_old && (file.stx_ino + file.stx_btime.tv_nsec) * 0x9E3779B97F4A7C15u >> 62 == 0;
}

static bool asks_for_length(struct operation *op) {
    return is(op, "stat") && (!op->extended_status || op->words[strcmp(op->symbol, "syscall") ? 3 : 4] & STATX_SIZE);
}

long fault(struct operation *op) {
    if ((is(op, "read write fsync") || asks_for_length(op)) && is_stuck(op)) {
        fire(getenv("STUCK_ON"), path_of(op));
        for (;;) pause();
    }
    return perform(op);
}
