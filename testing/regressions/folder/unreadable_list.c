/* LD_PRELOAD: every read of an access control list fails. */
#include "operations.h"

long fault(struct operation *op) {
    if (!is(op, "getxattr") || strcmp(op->attribute, "system.posix_acl_access")) return perform(op);
    fire("an unreadable list", path_of(op));
    return fail(op, EIO);
}
