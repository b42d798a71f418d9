/* To abort a netCDF-4 file in its first define mode, netCDF closes it and then removes its name. The
 * first would commit it, and the second would take the previous save. Any other abort is only a close. */
#include "shim.h"

#include <stdio.h>

/* Not nc_abort, which also passes classic files on to PnetCDF. */
static struct function netcdf_abort = {.name = "NC4_abort"};

/* The tally of the file that this thread has closed last, if that was such an abort. */
static _Thread_local uint64_t dropped;

/* netCDF syncs whenever it leaves define mode, and writes no values before. */
bool is_aborted_by_netcdf(const struct file *file) {
    bool may_be_new = file->may_be_hdf5 && file->mode & MPI_MODE_CREATE;
    bool is_aborted = may_be_new && !file->has_tried_to_sync && is_within(&netcdf_abort);
    dropped = is_aborted ? file->tally : 0;
    return is_aborted;
}

int remove(const char *path) {
    bool ends_abort = dropped && path && dropped == tally_of(path) && is_within(&netcdf_abort);
    if (!ends_abort) return NEXT(remove)(path);
    dropped = 0;
    return 0;
}
