/* HDF5 reads cells that have yet to be written, and so passes the file's end. After a short count it zeroes the tail
 * of its buffer, as if that were dense and in the file's order. That destroys cells which it has read, and other memory.
 * ROMIO reports the full count for such a read, so the program is right without Sheaf. */
#include "short_reads.h"

/* A program that has a static HDF5 may read files by itself too, and count on the true count to find their ends. */
static bool is_read_by_hdf5(const struct file *file) {
    static struct function transfers[] = {
        {.name = "H5Dread"},  {.name = "H5Dread_async"},  {.name = "H5Dread_multi"},  {.name = "H5Dread_multi_async"},
        {.name = "H5Dwrite"}, {.name = "H5Dwrite_async"}, {.name = "H5Dwrite_multi"}, {.name = "H5Dwrite_multi_async"},
    };
    return file->shows_writes_at_once && (is_hdf5(file->opener) || is_within_any(transfers, COUNT_OF(transfers)));
}

uint64_t complete_short_read(const struct file *file, const struct call *call, uint64_t moved) {
    MPI_Datatype type = MPI_Type_f2c(call->buffer.datatype);
    /* For plain bytes HDF5's own zeros are in the right place. */
    bool is_short = type != MPI_BYTE && moved < length_of_write(call->buffer.count, type);
    if (is_short && is_read_by_hdf5(file)) core_fill_rest(call, &moved);
    return moved;
}
