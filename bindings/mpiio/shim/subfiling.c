/* HDF5's subfiling driver opens only a stub through MPI-IO. It writes the data by itself, to files that it names
 * after the inode at the stub's path. So no draft can protect them, and a new inode would part the stub from them. */
#include "shim.h"

#include <stdio.h>

void route_around_subfiling(const char *path, struct route *route) {
    /* The function has had two names. */
    static struct function opening[] = {{.name = "H5_open_subfiling_stub_file"}, {.name = "H5FD__subfiling_open_stub_file"}};
    bool is_sheafs = route->kind == ORDINARY || route->kind == STORED;
    if (!is_sheafs || !is_within_any(opening, COUNT_OF(opening))) return;
    fprintf(stderr, "sheaf: %s %s: HDF5's subfiling driver does not write through MPI-IO. Use H5Pset_fapl_mpio\n", path,
            route->kind == STORED ? "cannot be a stored file" : "is left to MPI, and a crash may leave half of it");
    route->kind = route->kind == STORED ? REFUSED : LEFT_TO_MPI;
    has_matched = true;
}
