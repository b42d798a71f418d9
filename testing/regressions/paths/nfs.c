/* LD_PRELOAD: Sheaf takes every file system for NFS. */
#include "operations.h"

#include <linux/magic.h>

long fault(struct operation *op) {
    long result = perform(op);
    if (!is(op, "statfs") || result != 0 || !op->file_system || !is_sheafs(op)) return result;
    fire("the type of NFS", path_of(op));
    op->file_system->f_type = NFS_SUPER_MAGIC;
    return result;
}
