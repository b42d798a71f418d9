/* LD_PRELOAD: while the file $NO_ROOM exists, a server cannot write objects. Its own records are still written. */
#include "operations.h"

static bool is_on_object(struct operation *op) {
    return is_on(op, "*/data/server-*") && strspn(basename(path_of(op)), "0123456789abcdef") >= 8;
}

long fault(struct operation *op) {
    if (!is(op, "write") || !has_flag("NO_ROOM") || !is_on_object(op)) return perform(op);
    fire("no room", path_of(op));
    return fail(op, ENOSPC);
}
