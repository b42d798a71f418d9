/* LD_PRELOAD: while $SHIM_DIR/N.once exists, server N's next read of a stripe fails with EIO, and removes that flag. */
#include "operations.h"

long fault(struct operation *op) {
    if (!server_id || !is(op, "read") || length_of(op) < 256 << 10 || !is_on(op, "*.sealed")) return perform(op);
    char flag[4096];
    snprintf(flag, sizeof flag, "%s/%s.once", getenv("SHIM_DIR"), server_id);
    if (unlink(flag)) return perform(op);
    fire("one EIO", path_of(op));
    return fail(op, EIO);
}
