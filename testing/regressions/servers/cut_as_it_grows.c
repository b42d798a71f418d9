/* LD_PRELOAD: while the file $CUT exists, the power goes at the first write of the catalog's header after its file has grown.
 * A write in place may reach the disk at any moment, and so the header has. The file's length is that of its last sync. */
#include "operations.h"

static off_t synced_length;
static bool has_grown;

static off_t size_of(int file) {
    struct stat found;
    return fstat(file, &found) ? 0 : found.st_size;
}

long fault(struct operation *op) {
    if (!is(op, "fsync truncate allocate write") || !is_on(op, "*catalog.redb*")) return perform(op);
    off_t length_before = size_of(op->fd);
    bool writes_header = is(op, "write") && offset_of(op) == 0;
    if (is(op, "fsync")) synced_length = length_before;
    long result = perform(op);
    if (has_grown && writes_header) {
        fire("a power cut", path_of(op));
        if (ftruncate(op->fd, synced_length) || unlink(getenv("CUT"))) abort();
        kill(getpid(), SIGKILL);
    }
    if (result >= 0 && size_of(op->fd) > length_before && has_flag("CUT")) has_grown = true;
    return result;
}
