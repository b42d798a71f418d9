/* LD_PRELOAD, before a library that holds a rename: shows where ceph-fuse 16.2 would hang.
 * If a rename finds its source, and another process takes that away before it acts, ceph-fuse never answers a lookup of the
 * destination again. Such destinations are listed in LOST_DIR/lost, and later calls on them in LOST_DIR/hung. Both must exist. */
#include "operations.h"

typedef char Line[8192];

static int open_list(const char *name, int flags) {
    Line path;
    snprintf(path, sizeof path, "%s/%s", getenv("LOST_DIR"), name);
    return open(path, flags | O_CLOEXEC);
}

static void append(const char *list, const char *path) {
    int file = open_list(list, O_WRONLY | O_APPEND);
    dprintf(file, "\n%s\n", path);
    close(file);
}

static void look_up(const char *path) {
    Line lost = "", line;
    snprintf(line, sizeof line, "\n%s\n", path);
    int file = open_list("lost", O_RDONLY);
    if (read(file, lost, sizeof lost - 1) > 0 && strstr(lost, line)) append("hung", path);
    close(file);
}

long fault(struct operation *op) {
    if (op->name && *op->name) look_up(path_of(op));
    if (op->to_name) look_up(destination_of(op));
    if (!is(op, "rename")) return perform(op);
    struct stat source;
    bool was_found = !fstatat(op->fd, op->name, &source, AT_SYMLINK_NOFOLLOW);
    long result = perform(op);
    if (!result || errno != ENOENT || !was_found) return result;
    fire("a lost rename", destination_of(op));
    append("lost", destination_of(op));
    return fail(op, ENOENT);
}
