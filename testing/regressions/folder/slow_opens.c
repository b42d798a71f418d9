/* LD_PRELOAD: each open of a path that contains SLOW_NAME takes SLOW_MICROSECONDS, as on a busy network file system. */
#include "operations.h"

long fault(struct operation *op) {
    if (is(op, "open") && strstr(op->name, getenv("SLOW_NAME"))) {
        fire("a slow open", path_of(op));
        usleep(atoi(getenv("SLOW_MICROSECONDS")));
    }
    return perform(op);
}
