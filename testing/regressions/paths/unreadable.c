/* LD_PRELOAD: MPI's reads of a draft fail. */
#include "operations.h"

long fault(struct operation *op) {
    if (!is(op, "read") || !is_on(op, "*sheaf-incomplete/rst.*") || is_sheafs(op)) return perform(op);
    fire("a failed read", path_of(op));
    fputs("tripped\n", stderr);
    return fail(op, EIO);
}
