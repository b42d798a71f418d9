/* What can be done with an open file, besides reading and writing it. */
#include "shim.h"

#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

/* Gives a file a larger buffer of its own: twice the size halves the number of saves in a stream
 * of small independent writes. The gain in time was not measured. It is off because 2 MiB a rank
 * already outgrew the 4 MB that a rank may take. Set it for such a stream, if the nodes have
 * memory to spare. See journal/mpiio.md. */
static const char BUFFER_HINT[] = "sheaf_buffer_size";

TAKE_OVER_BOTH(sync, (MPI_File handle), (handle), sync_file(file, __builtin_return_address(0)),
               sync_file(file, __builtin_return_address(0)))

/* Hints. */

void take_hints(struct file *file, MPI_Info info) {
    char text[24], *end;
    int is_given = false;
    if (info != MPI_INFO_NULL) PMPI_Info_get(info, BUFFER_HINT, sizeof text - 1, text, &is_given);
    if (!is_given || text[0] < '0' || text[0] > '9') return;
    uint64_t capacity = strtoull(text, &end, 10);
    if (*end == '\0') core_capacity(file->core, &capacity);
}

static int get_info(struct file *file, MPI_Info *info) {
    char text[24];
    snprintf(text, sizeof text, "%" PRIu64, core_capacity(file->core, NULL));
    PMPI_Info_create(info);
    return PMPI_Info_set(*info, BUFFER_HINT, text);
}

/* PnetCDF keeps the hints that it gets just after its open, and opens each rank's second handle with
 * them. A profiler may ask before or after it. Those after its call may be for the program. */
static int note_given_hints(struct file *file, const MPI_Info *info, int code) {
    if (code == MPI_SUCCESS && file->is_main_handle && (!file->has_given_hints || is_in_pnetcdf_open())) {
        file->earlier_hints = file->has_given_hints ? file->given_hints : MPI_INFO_NULL;
        file->has_given_hints = true;
        file->given_hints = *info;
    }
    return code;
}

TAKE_OVER(set_info, (MPI_File handle, MPI_Info info), (handle, info),
          (take_hints(file, info), MPI_SUCCESS))
TAKE_OVER_BOTH(get_info, (MPI_File handle, MPI_Info *info), (handle, info),
               note_given_hints(file, info, get_info(file, info)),
               note_given_hints(file, info, NATIVE_FILE(get_info, (handle, info))))

/* Views. */

static const char *const REPRESENTATIONS[] = {"native", "internal", "external32"};

static int set_view(struct file *file, MPI_Offset displacement, MPI_Datatype elementary,
                    MPI_Datatype tile, const char *representation, MPI_Info info) {
    int index = representation ? 0 : 3;
    while (index < 3 && strcasecmp(representation, REPRESENTATIONS[index]) != 0) index++;
    struct wanted_view wanted = {
        displacement, displacement == MPI_DISPLACEMENT_CURRENT, MPI_Type_c2f(elementary),
        MPI_Type_c2f(tile),
        (enum representation[]){NATIVE_DATA, NATIVE_DATA, EXTERNAL32, UNKNOWN_REPRESENTATION}[index]};
    int outcome = core_set_view(file->core, &wanted, (int64_t *)&file->displacement);
    if (outcome != 0) return mpi_class(outcome);
    drop_type(file->elementary);
    drop_type(file->tile);
    file->representation = REPRESENTATIONS[index];
    file->elementary = keep_type(elementary);
    file->tile = keep_type(tile);
    take_hints(file, info);
    return MPI_SUCCESS;
}

static int get_view(struct file *file, MPI_Offset *displacement, MPI_Datatype *elementary,
                    MPI_Datatype *tile, char *representation) {
    *displacement = file->displacement;
    *elementary = copy_kept_type(file->elementary);
    *tile = copy_kept_type(file->tile);
    strcpy(representation, file->representation);
    return MPI_SUCCESS;
}

#define VIEW_ARGUMENTS displacement, elementary, tile, representation

TAKE_OVER_BOTH(set_view,
               (MPI_File handle, MPI_Offset displacement, MPI_Datatype elementary,
                MPI_Datatype tile, const char *representation, MPI_Info info),
               (handle, VIEW_ARGUMENTS, info), set_view(file, VIEW_ARGUMENTS, info),
               after_view(file, NATIVE_FILE(set_view, (handle, VIEW_ARGUMENTS, info)), VIEW_ARGUMENTS))
TAKE_OVER(get_view,
          (MPI_File handle, MPI_Offset *displacement, MPI_Datatype *elementary, MPI_Datatype *tile,
           char *representation),
          (handle, displacement, elementary, tile, representation),
          get_view(file, displacement, elementary, tile, representation))

static int get_type_extent(struct file *file, MPI_Datatype type, int64_t *extent) {
    return mpi_class(core_type_extent(file->core, MPI_Type_c2f(type), extent));
}

_Static_assert(sizeof(MPI_Aint) == sizeof(int64_t), "addresses have 64 bits");
TAKE_OVER(get_type_extent, (MPI_File handle, MPI_Datatype type, MPI_Aint *extent),
          (handle, type, extent), get_type_extent(file, type, (int64_t *)extent))
#if MPI_VERSION >= 4
TAKE_OVER(get_type_extent_c, (MPI_File handle, MPI_Datatype type, MPI_Count *extent),
          (handle, type, extent), get_type_extent(file, type, (int64_t *)extent))
#endif

/* The file pointers. */

static enum whence whence_of(int whence) {
    switch (whence) {
    case MPI_SEEK_SET: return FROM_START;
    case MPI_SEEK_CUR: return FROM_POINTER;
    case MPI_SEEK_END: return FROM_END;
    default: return INVALID_WHENCE;
    }
}

TAKE_OVER_BOTH(seek, (MPI_File handle, MPI_Offset offset, int whence), (handle, offset, whence),
               mpi_class(core_seek(file->core, offset, whence_of(whence))),
               (file->view.has_pointer = false, NATIVE_FILE(seek, (handle, offset, whence))))
TAKE_OVER(seek_shared, (MPI_File handle, MPI_Offset offset, int whence), (handle, offset, whence),
          mpi_class(core_seek_shared(file->core, offset, whence_of(whence))))
TAKE_OVER(get_position_shared, (MPI_File handle, MPI_Offset *offset), (handle, offset),
          mpi_class(core_shared_position(file->core, (int64_t *)offset)))
TAKE_OVER(get_position, (MPI_File handle, MPI_Offset *offset), (handle, offset),
          (*offset = core_position(file->core), MPI_SUCCESS))
TAKE_OVER(get_byte_offset, (MPI_File handle, MPI_Offset offset, MPI_Offset *byte),
          (handle, offset, byte), mpi_class(core_byte_offset(file->core, offset, (int64_t *)byte)))

/* Sizes, and what else there is to ask. */

/* A checkpoint that has lost its description has no size, and a program gets an error. But HDF5 asks
 * only whether there is anything to truncate. If it goes on to read instead, that fails. */
static int get_size(struct file *file, MPI_Offset *size, void *caller) {
    if (file->mode & MPI_MODE_CREATE && is_in_hdf5_create(file, caller) && core_has_lost_size(file->core)) {
        *size = 1;
        return MPI_SUCCESS;
    }
    return mpi_class(core_size(file->core, (int64_t *)size));
}

TAKE_OVER(get_size, (MPI_File handle, MPI_Offset *size), (handle, size),
          get_size(file, size, __builtin_return_address(0)))
TAKE_OVER_BOTH(set_size, (MPI_File handle, MPI_Offset size), (handle, size),
               mpi_class(core_resize(file->core, size, false)), resize_path(file, size))
TAKE_OVER_BOTH(preallocate, (MPI_File handle, MPI_Offset size), (handle, size),
               mpi_class(core_resize(file->core, size, true)),
               ACCESS_PATH(preallocate, (handle, size), true, true, EDIT(EXTEND, size)))

/* MPI has not been told if a draft is to be deleted at the close. */
static int get_amode(struct file *file, int *mode) {
    *mode = file->mode;
    return MPI_SUCCESS;
}

TAKE_OVER_BOTH(get_amode, (MPI_File handle, int *mode), (handle, mode), get_amode(file, mode),
               get_amode(file, mode))
TAKE_OVER(get_group, (MPI_File handle, MPI_Group *group), (handle, group),
          PMPI_Comm_group(file->comm, group))
TAKE_OVER(set_atomicity, (MPI_File handle, int is_atomic), (handle, is_atomic),
          mpi_class(core_set_atomic(file->core, is_atomic)))
TAKE_OVER(get_atomicity, (MPI_File handle, int *is_atomic), (handle, is_atomic),
          (*is_atomic = core_is_atomic(file->core), MPI_SUCCESS))
