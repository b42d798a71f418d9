/* LD_PRELOAD: each read of a sealed object gives EIO, for as long as the file $UNREADABLE_WHILE exists. */
#include "operations.h"

long fault(struct operation *op) {
    bool is_struck = is(op, "read") && !fnmatch("*.sealed", path_of(op), 0) && !access(getenv("UNREADABLE_WHILE"), F_OK);
    return is_struck ? (fire("EIO", path_of(op)), fail(op, EIO)) : perform(op);
}
