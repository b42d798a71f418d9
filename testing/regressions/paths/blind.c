/* LD_PRELOAD: after BLIND_AT looks at a draft of "rst", the next three fail. Each look is told on standard error. */
#include "operations.h"

long fault(struct operation *op) {
    static _Atomic int looks;
    if (!is(op, "stat") || !op->name || strncmp(op->name, "rst.", 4) || write(2, "look\n", 5) < 0) return perform(op);
    int since = looks++ - atoi(getenv("BLIND_AT"));
    if (since < 0 || since >= 3) return perform(op);
    fire("a failed look", path_of(op));
    return fail(op, EIO);
}
