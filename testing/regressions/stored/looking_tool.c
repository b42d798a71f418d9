/* Plays a tool that looks for a file of its own, which is missing, within each call that resolves a path. */
#include "operations.h"

long fault(struct operation *op) {
    if (is(op, "realpath readlink stat")) {
        fire("a look", op->name ? op->name : "");
        if (access(getenv("TOOLS_FILE"), F_OK) == 0) abort();
    }
    return perform(op);
}
