/* LD_PRELOAD: the file system has no leases. */
#include "operations.h"

long fault(struct operation *op) {
    if (!is(op, "lease")) return perform(op);
    fire("a refused lease", path_of(op));
    return fail(op, EINVAL);
}
