/* A large read takes a second for each MiB. */
#include "operations.h"

long fault(struct operation *op) {
    if (is(op, "read") && length_of(op) >= 1 << 16 && is_on(op, "*.sheaf/*")) {
        fire("a slow read", path_of(op));
        usleep(length_of(op) * 1e6 / (1 << 20));
    }
    return perform(op);
}
