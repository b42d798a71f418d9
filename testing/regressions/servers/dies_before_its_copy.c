/* LD_PRELOAD: a server is killed just before it first writes to its copy of the catalog. */
#include "operations.h"

long fault(struct operation *op) {
    if (server_id && is(op, "write") && is_on(op, "*/catalog.[01]")) {
        fire("killed", path_of(op));
        raise(SIGKILL);
    }
    return perform(op);
}
