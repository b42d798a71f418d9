/* The syncs that HDF5, netCDF and PnetCDF make by themselves. They come in the middle of a save, so unlike
 * those that the program asks for, they do not show that a file which is never closed is finished.
 *
 * A sync that comes through one of them is its own, unless it is known to be within that library's call for a flush. */
#include "shim.h"

/* nc_sync ends in a jump to this, and leaves no frame on the stack. */
static struct function netcdf_sync = {.name = "NC4_sync"};

bool is_in_netcdf_open(void) {
    static struct function opening[] = {{.name = "NC_create"}, {.name = "NC_open"}};
    return is_within_any(opening, COUNT_OF(opening));
}

static bool is_in_pnetcdf_sync(void) {
    /* A static ncmpi_sync may leave only the last of these on the stack, which ncmpi_enddef calls too. */
    static struct function syncing[] = {{.name = "ncmpi_sync"}, {.name = "ncmpio_sync"}, {.name = "ncmpio_file_sync"}};
    static struct function defining = {.name = "ncmpio__enddef"};
    return pnetcdf_call == SYNCING || (is_within_any(syncing, COUNT_OF(syncing)) && !is_within(&defining));
}

bool is_librarys_own_sync(struct file *file, void *caller) {
    static struct function hdf5_flushes[] = {{.name = "H5Fflush"}, {.name = "H5Fflush_async"}};
    static struct function hdf5_driver_flush = {.name = "H5FD_flush"};
    if (file->is_main_handle || file->is_for_independent_mode) return !is_in_pnetcdf_sync();
    if (!file->may_be_hdf5) return false;
    if (file->is_opened_by_netcdf) return !is_within(&netcdf_sync);
    if (is_within_any(hdf5_flushes, COUNT_OF(hdf5_flushes))) return false;
    return is_hdf5(caller) || is_within(&hdf5_driver_flush);
}
