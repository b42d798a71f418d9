/* The two functions in which PnetCDF goes round MPI-IO, and asks the local file system instead. */
#include "shim.h"

#include <string.h>

/* From pnetcdf.h, which need not be installed. */
enum { NC_NOERR = 0, NC_EFILE = -204, NC_ENOENT = -220, NC_NOCLOBBER = 4 };
enum { NC_FORMAT_UNKNOWN = -1, NC_FORMAT_NETCDF4 = 3 };

/* Finds PnetCDF's own function. If PnetCDF was loaded by a plug-in, RTLD_NEXT does not find it, so
 * it is then looked up among the caller's libraries. */
static void *in_pnetcdf(const char *name, void *caller) {
    void *function = dlsym(RTLD_NEXT, name), *scope;
    Dl_info place;
    if (!function && dladdr(caller, &place) &&
        (scope = dlopen(place.dli_fname, RTLD_LAZY | RTLD_NOLOAD))) {
        function = dlsym(scope, name);
        dlclose(scope);
    }
    return function;
}

/* NC_NOCLOBBER and NC_CLOBBER are carried out when Sheaf opens the file's draft, through
 * next_creation. PnetCDF itself is always told to clobber, so that it does not fail on finding a
 * local file, and local_files.c keeps it from destroying that file. Under SHEAF_PATHS the local
 * file is the previous checkpoint. */
int ncmpi_create(MPI_Comm comm, const char *path, int mode, MPI_Info info, int *id) {
    __typeof__(ncmpi_create) *create = in_pnetcdf(__func__, __builtin_return_address(0));
    if (!create) return NC_EFILE;
    if (!is_taken_over(path)) return create(comm, path, mode, info, id);
    next_creation = mode & NC_NOCLOBBER ? NEW : EMPTIED;
    being_created = without_prefix(path);
    int status = create(comm, path, mode & ~NC_NOCLOBBER, info, id);
    next_creation = AS_THE_MODE_SAYS;
    being_created = NULL;
    return status;
}

/* A classic file starts with "CDF" and the number of its format. A netCDF-4 file has HDF5's
 * signature at byte 0, 512, 1024, or a higher power of two. */
static int read_format(MPI_File handle, int *format) {
    char found[8];
    MPI_Status status;
    *format = NC_FORMAT_UNKNOWN;
    for (MPI_Offset at = 0; *format == NC_FORMAT_UNKNOWN; at = at ? 2 * at : 512) {
        int length, class = PMPI_File_read_at(handle, at, found, sizeof found, MPI_BYTE, &status);
        if (class != MPI_SUCCESS) return NC_EFILE;
        PMPI_Get_count(&status, MPI_BYTE, &length);
        if (length < (int)sizeof found) break;
        if (at == 0 && memcmp(found, "CDF", 3) == 0 && memchr("\1\2\5", found[3], 3))
            *format = found[3];
        if (memcmp(found, "\211HDF\r\n\032\n", sizeof found) == 0) *format = NC_FORMAT_NETCDF4;
    }
    return NC_NOERR;
}

/* ncmpi_open calls this first. PnetCDF's own version reads the local file, so for a file in Sheaf,
 * or one that this job is writing, the format is read through MPI-IO instead. */
int ncmpi_inq_file_format(const char *path, int *format) {
    if (!sheaf_name(path)) {
        __typeof__(ncmpi_inq_file_format) *inquire =
            in_pnetcdf(__func__, __builtin_return_address(0));
        return inquire ? inquire(path, format) : NC_EFILE;
    }
    MPI_File handle;
    int class = PMPI_File_open(MPI_COMM_SELF, path, MPI_MODE_RDONLY, MPI_INFO_NULL, &handle);
    if (class != MPI_SUCCESS) return class == MPI_ERR_NO_SUCH_FILE ? NC_ENOENT : NC_EFILE;
    int status = read_format(handle, format ? format : &(int){0});
    PMPI_File_close(&handle);
    return status;
}
