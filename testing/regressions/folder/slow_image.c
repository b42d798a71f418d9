/* LD_PRELOAD: on node n1, each sync of a flat image takes 3 s. */
#include "operations.h"

long fault(struct operation *op) {
    if (is(op, "fsync") && is_on(op, "*/unsealed.*") && !strcmp(getenv("SHEAF_NODE"), "n1")) {
        fire("a slow sync", path_of(op));
        sleep(3);
    }
    return perform(op);
}
