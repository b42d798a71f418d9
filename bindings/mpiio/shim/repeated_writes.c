/* Which bytes a write to an ordinary path is for. A program that is told of a failure may
 * write them again, and its close must then succeed, as it does without this library. */
#include "shim.h"

#include <errno.h>
#include <strings.h>

static bool has_gaps(MPI_Datatype tile) {
    MPI_Count size, start, extent, true_start, true_extent;
    PMPI_Type_size_x(tile, &size);
    PMPI_Type_get_extent_x(tile, &start, &extent);
    PMPI_Type_get_true_extent_x(tile, &true_start, &true_extent);
    return start != 0 || true_start != 0 || extent != size || true_extent != size;
}

/* All views without gaps have the number zero, and count in the file's own bytes. Any other view is
 * comparable only with itself. */
int after_view(struct file *file, int code, MPI_Offset displacement, MPI_Datatype elementary,
               MPI_Datatype tile, const char *representation) {
    static _Atomic uint64_t views;
    path_free_view(file->view.layout);
    file->view = (struct path_view){.kind = UNKNOWN_VIEW};
    if (code != MPI_SUCCESS || displacement < 0 || !representation) return code;
    bool has_types = elementary != MPI_DATATYPE_NULL && tile != MPI_DATATYPE_NULL;
    if (!has_types || strcasecmp(representation, "native") != 0) return code;
    MPI_Count unit;
    PMPI_Type_size_x(elementary, &unit);
    if (has_gaps(tile)) file->view = (struct path_view){.kind = WITH_GAPS, .number = ++views, .unit = unit};
    else file->view = (struct path_view){.kind = WITHOUT_GAPS, .start = displacement, .unit = unit};
    file->view.has_pointer = true;
    struct wanted_view wanted = {displacement, false, MPI_Type_c2f(elementary), MPI_Type_c2f(tile), NATIVE_DATA};
    if (file->view.kind == WITH_GAPS && !(file->mode & MPI_MODE_RDONLY)) file->view.layout = path_make_view(&wanted);
    return code;
}

int before_write(struct file *file, struct own_write *call, const struct edit *edit) {
    /* In a view with gaps, ROMIO counts every piece up to the pointer. */
    if (!call->has_offset && file->view.kind == WITHOUT_GAPS && !(file->mode & MPI_MODE_SEQUENTIAL))
        call->has_offset = NATIVE_FILE(get_position, (file->handle, &call->offset)) == MPI_SUCCESS;
    int class = before_access(file, call->together, edit);
    if (class != MPI_SUCCESS) return class;
    /* MPI may carry on an earlier nonblocking write in this call, and a failure may be that one's. */
    is_in_own_write = file->watch.running == 0;
    has_write_failed = false;
    return MPI_SUCCESS;
}

static bool find_span(const struct file *file, const struct own_write *call, struct span *span) {
    if (file->view.kind == UNKNOWN_VIEW || !call->has_offset || call->offset < 0) return false;
    if (call->count < 0 || call->type == MPI_DATATYPE_NULL) return false;
    MPI_Count size = 0;
    if (call->count > 0) PMPI_Type_size_x(call->type, &size);
    uint64_t start = file->view.start + call->offset * file->view.unit;
    *span = (struct span){file->view.number, start, start + (uint64_t)call->count * size};
    return true;
}

int after_write(struct file *file, const struct own_write *call, int code) {
    bool has_failed = has_write_failed || tells_of_failure(code);
    is_in_own_write = false;
    being_changed = NULL;
    if (file->watch.has_failed) path_after(file->path, false, true);

    /* MPI may have refused the call for a datatype that is none, about which it must not be asked. */
    int class = MPI_SUCCESS;
    if (code != MPI_SUCCESS) PMPI_Error_class(code, &class);
    bool has_sound_arguments = class == MPI_SUCCESS || class == MPI_ERR_IO || has_failed;
    struct span span;
    bool is_known = has_sound_arguments && find_span(file, call, &span);
    if (call->together) begin_collective(file);
    path_after_write(file->path, call->together ? &file->ranks : NULL, is_known ? &span : NULL,
                     code != MPI_SUCCESS, has_failed);
    if (call->together) end_collective(file);
    file->watch.untold -= has_write_failed;
    has_write_failed = false;
    return has_failed ? or_no_space(file, code) : code;
}
