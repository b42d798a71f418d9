/* LD_PRELOAD: a Lustre client. Once the file ARMED exists, it makes WRITTEN after a write to the draft of rst, and a sync lasts until SYNCED exists. */
#include "operations.h"

#include <fcntl.h>
#include <unistd.h>

enum { LUSTRE = 0x0BD00BD0 };

long fault(struct operation *op) {
    bool is_slow = has_flag("ARMED") && is(op, "write fsync") && is_on(op, "*/sheaf-incomplete/rst.????????????????");
    while (is_slow && is(op, "fsync") && has_flag("WRITTEN") && !has_flag("SYNCED")) usleep(1000);
    long result = perform(op);
    if (is_slow && is(op, "write")) {
        fire("a write before a slow sync", path_of(op));
        close(creat(getenv("WRITTEN"), 0666));
    }
    if (is(op, "statfs") && result == 0 && op->file_system && !getenv("NO_LUSTRE")) op->file_system->f_type = LUSTRE;
    return result;
}
