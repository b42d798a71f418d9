/* Plays a disk that reads 8 MiB a second from each file that matches $SLOW_FILES. It lists the lengths of those reads in $SLOW_LOG. */
#include "operations.h"

#include <stdio.h>

long fault(struct operation *op) {
    if (is(op, "read") && is_on(op, getenv("SLOW_FILES"))) {
        fire("a slow read", path_of(op));
        FILE *log = fopen(getenv("SLOW_LOG"), "a");
        fprintf(log, "%zu\n", length_of(op));
        fclose(log);
        usleep(length_of(op) / 8);
    }
    return perform(op);
}
