/* LD_PRELOAD: a Lustre client that is evicted. It accepts a change to the draft of a file named rst, and loses it with no error.
 * EVICTED_IN is "write" or "truncate". It strikes once in each process, or each time with EVICTED_ALWAYS.
 * With EVICTED_RECORD it loses a change to the job's record of the file instead. */
#include "operations.h"

enum { LUSTRE = 0x0BD00BD0 };

long fault(struct operation *op) {
    static _Atomic int losses;
    const char *victim = getenv("EVICTED_RECORD") ? "*/????????????????.new" : "*/sheaf-incomplete/rst.????????????????";
    if (is(op, getenv("EVICTED_IN")) && is_on(op, victim) && (losses++ == 0 || getenv("EVICTED_ALWAYS"))) {
        fire("a lost change", path_of(op));
        return is(op, "write") ? length_of(op) : 0;
    }
    long result = perform(op);
    if (is(op, "statfs") && result == 0 && op->file_system) op->file_system->f_type = LUSTRE;
    return result;
}
