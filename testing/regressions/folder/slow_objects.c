/* LD_PRELOAD: opening a checkpoint's file, other than its description, takes 2 s. */
#include "operations.h"

long fault(struct operation *op) {
    if (is(op, "open") && is_on(op, "*/f.sheaf/[0-9]*/*") && !strstr(op->name, "description")) {
        fire("a slow open", path_of(op));
        sleep(2);
    }
    return perform(op);
}
