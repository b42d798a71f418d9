/* LD_PRELOAD: while the file $SHIM_DIR/N.slow-reads exists, the disk of `sheaf server --id N` takes 3 s for each large read, which is not yet a hang. */
#include "operations.h"

long fault(struct operation *op) {
    if (is(op, "read") && length_of(op) >= 1 << 18 && server_has_flag("slow-reads") && is_on(op, "/*")) {
        fire("a slow read", path_of(op));
        sleep(3);
    }
    return perform(op);
}
