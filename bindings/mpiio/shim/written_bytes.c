/* Which bytes of an ordinary path the program writes, so that a close can tell whether any of the previous save
 * are left. The system calls could not show that: ROMIO writes a gap's old bytes back. */
#include "shim.h"

static MPI_Offset find_own_pointer(struct file *file) {
    /* In a view with gaps, ROMIO counts every piece up to the pointer. */
    if (file->view.has_pointer) return file->view.pointer;
    MPI_Offset offset;
    return NATIVE_FILE(get_position, (file->handle, &offset)) == MPI_SUCCESS ? offset : -1;
}

/* The ranks' parts follow each other, so the first rank counts them all. */
static struct stretch locate_ordered_write(struct file *file, struct stretch own) {
    begin_collective(file);
    PMPI_Allreduce(MPI_IN_PLACE, &own.length, 1, MPI_UINT64_T, MPI_SUM, file->comm);
    end_collective(file);
    if (file->ranks.rank != 0) own.length = 0;
    else if (NATIVE_FILE(get_position_shared, (file->handle, &own.offset)) != MPI_SUCCESS) own.offset = -1;
    return own;
}

struct stretch locate_transfer(struct file *file, bool writes, enum pointer pointer, MPI_Offset offset,
                               MPI_Count count, MPI_Datatype type) {
    if (!writes || file->mode & MPI_MODE_RDONLY) return (struct stretch){-1, 0, pointer};
    struct stretch stretch = {pointer == NO_POINTER ? offset : -1, length_of_write(count, type), pointer};
    if (file->mode & MPI_MODE_SEQUENTIAL) return stretch;
    if (pointer == OWN_POINTER) stretch.offset = find_own_pointer(file);
    return pointer == ORDERED_POINTER ? locate_ordered_write(file, stretch) : stretch;
}

int count_transfer(struct file *file, struct stretch stretch, int code) {
    struct path_view *view = &file->view;
    bool is_known = code == MPI_SUCCESS && stretch.offset >= 0 && view->kind != UNKNOWN_VIEW && view->unit > 0;
    if (stretch.pointer == OWN_POINTER) {
        view->has_pointer = is_known;
        if (is_known) view->pointer = stretch.offset + stretch.length / view->unit;
    }
    if (code != MPI_SUCCESS || stretch.length == 0) return code;
    if (is_known && view->kind == WITHOUT_GAPS)
        path_count_bytes(file->path, view->start + stretch.offset * view->unit, stretch.length);
    else path_count_in_view(file->path, is_known ? view->layout : NULL, stretch.offset, stretch.length);
    return code;
}
