/* LD_PRELOAD: a server's sync of the files that match $BAD_FILE gives EIO. */
#include "operations.h"

long fault(struct operation *op) {
    if (!server_id || !is(op, "fsync") || !is_on(op, getenv("BAD_FILE"))) return perform(op);
    fire("a failed sync", path_of(op));
    return fail(op, EIO);
}
