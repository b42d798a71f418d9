/* Whether the program has flushed a file since it last changed it. If it ends without a close, only that
 * shows that its save is finished. */
#include "shim.h"

uint64_t length_of_write(MPI_Count count, MPI_Datatype type) {
    if (count == 0) return 0;
    if (count < 0 || !type || type == MPI_DATATYPE_NULL) return UINT64_MAX;
    MPI_Count type_size = -1, length;
    PMPI_Type_size_x(type, &type_size);
    return type_size < 0 || __builtin_mul_overflow(count, type_size, &length) ? UINT64_MAX : (uint64_t)length;
}

void note_write(struct file *file, const void *buffer, MPI_Count count, MPI_Datatype type) {
    file->has_tried_to_write = true;
    uint64_t length = length_of_write(count, type);
    if (length == 0 || length == UINT64_MAX) return;
    /* Whatever else HDF5's close writes is a change that it has held back, such as a new dataset. */
    if (is_in_hdf5_shutdown(file) && is_hdf5_bookkeeping(buffer, count, type)) return;
    file->lacks_flush = true;
}

int sync_file(struct file *file, void *caller) {
    bool is_flush = !is_librarys_own_sync(file, caller);
    file->has_tried_to_sync = true;
    int class = file->core ? mpi_class(core_sync(file->core)) : sync_path(file);
    if (class != MPI_SUCCESS) return class;
    file->is_synced_by_library = !is_flush;
    /* As it shuts down, HDF5 flushes a file that is open twice. That does not show that it is finished. */
    if (!is_flush || is_in_hdf5_shutdown(file)) return class;
    file->lacks_flush = false;
    if (file->path && !(file->mode & MPI_MODE_RDONLY)) sync_other_handles(file);
    return class;
}

void discount_library_syncs(struct file *file) {
    /* HDF5 may have all of a new file in its memory, and then nothing seems to need a sync. */
    if (!file->lacks_flush || !(file->is_synced_by_library || file->is_created_by_hdf5)) return;
    if (file->core) core_discount_syncs(file->core);
    else if (file->path) path_discount_syncs(file->path);
}
