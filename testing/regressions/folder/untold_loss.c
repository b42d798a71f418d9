/* LD_PRELOAD: a Lustre client that loses the first large write of a save, and has told another process of that.
 *
 * With UNTOLD_LOSS_OF, it is the first write to a small file of that name instead.
 * The file UNTOLD_LOSS_LOG is made when the write is lost. */
#include "operations.h"

enum { LUSTRE = 0x0BD00BD0 };

static bool is_first_loss(void) {
    int log = open(getenv("UNTOLD_LOSS_LOG"), O_CREAT | O_EXCL | O_WRONLY, 0600);
    return log >= 0 && close(log) == 0;
}

static bool is_aimed_at(struct operation *op) {
    const char *wanted = getenv("UNTOLD_LOSS_OF");
    return wanted ? !strcmp(basename(path_of(op)), wanted) : length_of(op) >= 65536 && is_on(op, "/*");
}

long fault(struct operation *op) {
    if (is(op, "write") && is_aimed_at(op) && is_first_loss()) {
        fire("a lost write", path_of(op));
        return length_of(op);
    }
    long result = perform(op);
    if (is(op, "statfs")) op->file_system->f_type = LUSTRE;
    return result;
}
