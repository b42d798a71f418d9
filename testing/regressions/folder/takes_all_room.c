/* Stands for another program that is always first: whatever room a call makes goes to the file $FILLER. */
#include "operations.h"

long fault(struct operation *op) {
    static const char zeros[1 << 16];
    if (is(op, "open mkdir write allocate") && getenv("FILLER")) {
        int filler = open(getenv("FILLER"), O_WRONLY | O_APPEND);
        while (write(filler, zeros, sizeof zeros) > 0) fire("takes room", path_of(op));
        close(filler);
    }
    return perform(op);
}
