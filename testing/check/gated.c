/* LD_PRELOAD: lets a drill stop a save in its transfer, and see what `sheaf server --id N` does meanwhile. Flags are $SHIM_DIR/N.<flag>.
 *   gate     a write beyond an object's first stripe waits until the flag has gone, or for 1.5 s, which is no stall yet
 *   spoil    a stripe is stored with one wrong bit, and its write succeeds
 * It leaves marks beside them: `waiting` at the gate, `spoiled`, and `read-early` if an open object is read while a write waits. */
#include "operations.h"

#include <stdatomic.h>

#define LARGE (64 << 10)

static atomic_int waiting;

static void leave_mark(const char *name) {
    char path[4096];
    snprintf(path, sizeof path, "%s/%s.%s", getenv("SHIM_DIR"), server_id, name);
    close(syscall(SYS_openat, AT_FDCWD, path, O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
}

static void wait_at_gate(void) {
    waiting++;
    leave_mark("waiting");
    for (int turn = 0; turn < 30 && server_has_flag("gate"); turn++) usleep(50000);
    waiting--;
}

static long write_spoiled(struct operation *op) {
    char *byte = byte_of(op, LARGE / 2);
    *byte ^= 4;
    long written = perform(op);
    *byte ^= 4;
    leave_mark("spoiled");
    return written;
}

long fault(struct operation *op) {
    if (!server_id || !is(op, "read write") || op->is_copy || length_of(op) < LARGE || !is_on(op, "*/server-+([0-9])/*.open")) return perform(op);
    if (is(op, "read")) {
        if (waiting) leave_mark("read-early");
        return perform(op);
    }
    if (offset_of(op) >= LARGE && server_has_flag("gate")) wait_at_gate();
    return server_has_flag("spoil") ? write_spoiled(op) : perform(op);
}
