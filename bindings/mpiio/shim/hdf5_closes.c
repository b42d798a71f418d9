/* HDF5 also closes files that nobody has finished: in H5close, when the program ends, and when it refuses to create one.
 * Those closes make the same calls as any other, and must not replace the last save. */
#include "shim.h"

#include <stdio.h>
#include <sys/auxv.h>

/* Not H5Fcreate, which also calls the program's error handler. That may close a save. */
static struct function hdf5_open = {.name = "H5F_open"};

/* HDF5 has a flag that is set only while it shuts down. A plug-in's HDF5 is found only on the stack.
 * No other library may be opened: if its destructor is the caller, glibc would run its constructors again. */
static const bool *find_shutdown_flag(void *caller) {
    Dl_info place;
    void *in_hdf5 = find_caller(caller, is_hdf5);
    void *library = in_hdf5 && dladdr(in_hdf5, &place) ? dlopen(place.dli_fname, RTLD_LAZY | RTLD_NOLOAD) : NULL;
    const bool *flag = library ? dlsym(library, HDF5_SHUTDOWN_FLAG) : NULL;
    if (library) dlclose(library);
    if (!flag) {
        /* A process may have two copies of HDF5, and the other's flag says nothing. */
        void *user = find_caller(caller, contains_hdf5);
        return user ? find_in_object(user, HDF5_SHUTDOWN_FLAG) : NULL;
    }

    const bool *global = dlsym(RTLD_DEFAULT, HDF5_SHUTDOWN_FLAG);
    if (!global) dlerror();
    /* If the program uses the flag, as HDF5 2's macros do, the linker gives it a copy, which the library uses too. */
    return global && is_same_object(global, (void *)getauxval(AT_PHDR)) ? global : flag;
}

bool is_in_hdf5_shutdown(const struct file *file) {
    return file->hdf5_shutdown_flag && *file->hdf5_shutdown_flag;
}

/* Collective. */
static bool on_any_rank(struct file *file, int holds) {
    begin_collective(file);
    PMPI_Allreduce(MPI_IN_PLACE, &holds, 1, MPI_INT, MPI_LOR, file->comm);
    end_collective(file);
    return holds;
}

enum hdf5_close judge_hdf5_close(struct file *file) {
    if (!file->may_be_hdf5) return FINISHED;
    bool is_shutting_down = is_in_hdf5_shutdown(file);
    enum program_end end = file->hdf5_shutdown_flag ? program_end() : GOING_ON;
    if (!on_any_rank(file, is_shutting_down || end == FAILING)) return FINISHED;

    bool is_touched = file->has_tried_to_write || file->mode & MPI_MODE_CREATE;
    bool has_failed = on_any_rank(file, end == FAILING) && on_any_rank(file, is_touched);
    /* A program that is giving up calls H5close too, so only a flush shows that the save is finished. */
    if (!has_failed && !(on_any_rank(file, is_shutting_down) && on_any_rank(file, file->lacks_flush)))
        return FINISHED;

    if (file->ranks.rank == 0)
        fprintf(stderr, "sheaf: an HDF5 file is not committed, since the program %s\n",
                has_failed ? "had not closed it before an exit whose status is not known to be 0"
                           : "has ended, or called H5close, without closing or flushing it. Call H5Fclose or nc_close first");
    return is_shutting_down ? UNFINISHED_BY_HDF5 : UNFINISHED_BY_PROGRAM;
}

void look_for_hdf5(struct file *file) {
    static struct function driver_open = {.name = "H5FD_open"};
    /* A program that has HDF5 linked into it also opens files of its own. */
    if (!file->may_be_hdf5 || !(is_hdf5(file->opener) || is_within(&hdf5_open) || is_within(&driver_open))) return;
    file->hdf5_shutdown_flag = find_shutdown_flag(file->opener);
    file->is_opened_by_netcdf = is_in_netcdf_open();
    if (!(file->mode & MPI_MODE_CREATE) || file->mode & MPI_MODE_DELETE_ON_CLOSE) return;
    /* HDF5 empties the file next. If the program ends there, HDF5's close may not write a byte. */
    file->lacks_flush = true;
    file->is_created_by_hdf5 = is_within(&hdf5_open);
}

bool is_in_hdf5_create(const struct file *file, void *caller) {
    return file->is_created_by_hdf5 ? is_within(&hdf5_open) : is_hdf5(caller);
}

/* H5Fcreate opens and empties the file before it has checked all its settings, and some ranks may write.
 * The stack tells its close from that of a file which is meant to be empty, as one of HDF5's split driver may be. */
bool is_refused_by_hdf5(const struct file *file) {
    return file->is_created_by_hdf5 && is_within(&hdf5_open);
}
