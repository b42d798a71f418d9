/* The syncs that HDF5, netCDF and PnetCDF make by themselves. They come in the middle of a save, so unlike
 * those that the program asks for, they do not show that a file which is never closed is finished.
 *
 * A sync that comes through one of them is its own, unless it is known to be within that library's call for a flush. */
#include "shim.h"

#define COUNT(array) (sizeof array / sizeof *array)

/* nc_sync ends in a jump to this, and leaves no frame on the stack. */
static struct function netcdf_sync = {.name = "NC4_sync"};

bool is_in_netcdf_open(void) {
    static struct function opening[] = {{.name = "NC_create"}, {.name = "NC_open"}};
    return is_within_any(opening, COUNT(opening));
}

static bool contains_netcdf(void *place) {
    /* This library has the message too. */
    if (is_same_object(place, contains_netcdf)) return false;
    return is_in_library(place, "libnetcdf") || is_linked_with(place, "NetCDF: HDF error");
}

bool is_from_nameless_netcdf(void *caller) {
    void *place = find_caller(caller, contains_netcdf);
    return place && !is_same_object(place, address_in_program(&netcdf_sync));
}

static bool is_in_pnetcdf_sync(void) {
    /* A static ncmpi_sync may leave only the last of these on the stack, which ncmpi_enddef calls too. */
    static struct function syncing[] = {{.name = "ncmpi_sync"}, {.name = "ncmpio_sync"}, {.name = "ncmpio_file_sync"}};
    static struct function defining = {.name = "ncmpio__enddef"};
    return pnetcdf_call == SYNCING || (is_within_any(syncing, COUNT(syncing)) && !is_within(&defining));
}

/* Where functions cannot be told apart, no sync counts. */
static bool is_nameless_hdf5s_own_sync(void) {
    static const char NO_FILE[] = "not a file or file object";
    if (KNOWS_NAMELESS_FUNCTIONS && !is_within_nameless("H5FD_flush", "driver flush request failed")) return false;
    return !is_within_nameless("H5Fflush", NO_FILE) && !is_within_nameless("H5F__flush_api_common", NO_FILE);
}

bool is_librarys_own_sync(struct file *file, void *caller) {
    static struct function hdf5_flushes[] = {{.name = "H5Fflush"}, {.name = "H5Fflush_async"}};
    static struct function hdf5_driver_flush = {.name = "H5FD_flush"};
    if (file->is_main_handle || file->is_for_independent_mode) return !is_in_pnetcdf_sync();
    if (!file->may_be_hdf5) return false;
    /* The search reads all the program's constants, so it is made once for a file. */
    if (!file->may_be_netcdf && !file->has_tried_to_sync) file->may_be_netcdf = is_from_nameless_netcdf(caller);
    if (file->may_be_netcdf) return !is_within(&netcdf_sync);
    if (!file->has_tried_to_sync && !file->hdf5_shutdown_flag) file->may_be_nameless_hdf5 = find_caller(caller, contains_hdf5);
    if (is_within_any(hdf5_flushes, COUNT(hdf5_flushes))) return false;
    return is_hdf5(caller) || is_within(&hdf5_driver_flush) || (file->may_be_nameless_hdf5 && is_nameless_hdf5s_own_sync());
}
