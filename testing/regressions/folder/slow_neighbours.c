/* It takes 50 ms to open the description of a file whose name begins with "other". */
#include "operations.h"

long fault(struct operation *op) {
    if (is(op, "open") && is_on(op, "*/other*.sheaf/*/description")) {
        fire("a slow open", path_of(op));
        usleep(50000);
    }
    return perform(op);
}
