/* LD_PRELOAD: while the file $HELD_SEAL exists, a server's sync of a checkpoint's data waits. Its small files sync at once. */
#include "operations.h"

long fault(struct operation *op) {
    while (is(op, "fsync") && is_on(op, "*.open*") && has_flag("HELD_SEAL")) {
        fire("a held sync", path_of(op));
        usleep(10000);
    }
    return perform(op);
}
