/* LD_PRELOAD: a file system that keeps the times of writes in whole seconds, as Lustre does. */
#include "operations.h"

long fault(struct operation *op) {
    long result = perform(op);
    if (!is(op, "stat") || result) return result;
    if (op->status) op->status->st_mtim.tv_nsec = 0;
    if (op->extended_status) op->extended_status->stx_mtime.tv_nsec = 0;
    fire("a rounded time", path_of(op));
    return result;
}
