/* LD_PRELOAD: a disk stores zeros for one block in the middle of each large write of a checkpoint's bytes, and reports success.
 * That is the disk of `sheaf server --id N` while $SHIM_DIR/N.spoil exists, or a folder's while $SHIM_SPOIL does.
 * With $SHIM_MOST, a process spoils only so many writes. */
#include "operations.h"

enum { BLOCK = 4096, LARGE = 256 << 10 };
static _Alignas(BLOCK) char zeros[BLOCK];

static bool is_on_bad_disk(struct operation *op) {
    if (server_id) return server_has_flag("spoil") && is_on(op, "*/data/server-*") && !is_on(op, "*/catalog.?");
    return has_flag("SHIM_SPOIL") && is_on(op, "*.sheaf/*");
}

static bool may_spoil_another(void) {
    static _Atomic int spoilt;
    const char *most = getenv("SHIM_MOST");
    return !most || spoilt++ < atoi(most);
}

long fault(struct operation *op) {
    if (!is(op, "write") || length_of(op) < LARGE || !is_on_bad_disk(op)) return perform(op);
    off_t offset = offset_of(op) + LARGE / 2;
    long written = perform(op);
    if (written >= LARGE && may_spoil_another() && pwrite(op->fd, zeros, BLOCK, offset) == BLOCK) fire("a spoilt block", path_of(op));
    return written;
}
