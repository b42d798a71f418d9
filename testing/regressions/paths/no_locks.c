/* LD_PRELOAD: the file system has no locks of the kind that belongs to an open file. */
#include "operations.h"

long fault(struct operation *op) {
    if (!is(op, "lock") || (op->flags != F_OFD_SETLK && op->flags != F_OFD_GETLK)) return perform(op);
    fire("a refused lock", path_of(op));
    return fail(op, ENOLCK);
}
