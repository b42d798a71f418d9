/* LD_PRELOAD: every lock of the kind that belongs to an open file is granted, and no other process sees it, as on another node of Lustre with localflock. */
#include "operations.h"

long fault(struct operation *op) {
    if (!is(op, "lock") || (op->flags != F_OFD_SETLK && op->flags != F_OFD_GETLK)) return perform(op);
    fire("a local lock", path_of(op));
    if (op->flags == F_OFD_GETLK) op->lock->l_type = F_UNLCK;
    return 0;
}
