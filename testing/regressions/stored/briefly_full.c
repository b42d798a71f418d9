/* The folder is full for one write to an object of rank 0: the first of under 64 KiB, which is an index.
 * With $AS_NFS it is the second write to the first object, and it tells of the first, which was dropped. */
#include "operations.h"

#include <errno.h>
#include <linux/magic.h>
#include <stdatomic.h>

long fault(struct operation *op) {
    static atomic_int writes;
    bool is_nfs = getenv("AS_NFS");
    if (is_nfs && is(op, "statfs") && op->file_system && is_sheafs(op)) {
        long result = perform(op);
        op->file_system->f_type = NFS_SUPER_MAGIC;
        return result;
    }
    /* The objects of held writes are numbered from 2^31. */
    bool is_first_object = is(op, "write") && (is_on(op, "*-2147483648-0") || is_on(op, "*-2147483648-2147483648"));
    if (!is_first_object || (!is_nfs && length_of(op) >= 64 << 10)) return perform(op);
    int earlier = writes++;
    if (is_nfs && earlier == 0) return length_of(op);
    if (earlier != is_nfs) return perform(op);
    fire("a full folder", path_of(op));
    return fail(op, ENOSPC);
}
