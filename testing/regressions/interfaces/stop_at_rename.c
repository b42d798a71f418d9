/* LD_PRELOAD: the process stops itself just before the rename that follows its first STOP_AFTER. */
#include "operations.h"

long fault(struct operation *op) {
    static int done;
    if (is(op, "rename") && done++ == atoi(getenv("STOP_AFTER"))) {
        fire("a stop", destination_of(op));
        raise(SIGSTOP);
    }
    return perform(op);
}
