/* HDF5 also closes files that nobody has finished: when the program ends, and when it refuses to create one.
 * Those closes make the same calls as any other, and must not replace the last save. */
#include "shim.h"

#include <errno.h>
#include <stdio.h>
#include <sys/auxv.h>
#include <unistd.h>

/* More than a failing H5Fcreate writes, which is at most the superblock's extension and its tables. */
enum { MOST_SCRAP_BYTES = 1024 };

/* Not H5Fcreate, which also calls the program's error handler. That may close a save. */
static struct function hdf5_open = {.name = "H5F_open"};

/* HDF5 has a flag that is set only while it shuts down. A plug-in's HDF5 is found only on the stack.
 * No other library may be opened: if its destructor is the caller, glibc would run its constructors again. */
static const bool *find_shutdown_flag(void *caller) {
    static struct function symbol = {.name = "H5_libterm_g"};
    Dl_info place;
    void *in_hdf5 = find_caller(caller, is_hdf5);
    void *library = in_hdf5 && dladdr(in_hdf5, &place) ? dlopen(place.dli_fname, RTLD_LAZY | RTLD_NOLOAD) : NULL;
    const bool *flag = library ? dlsym(library, symbol.name) : NULL;
    if (library) dlclose(library);
    void *user = flag ? in_hdf5 : find_caller(caller, contains_hdf5);
    if (!user) return NULL;

    const bool *global = dlsym(RTLD_DEFAULT, symbol.name);
    if (!global) dlerror();
    /* If the program uses the flag, as HDF5 2's macros do, the linker gives it a copy, which the library uses too. */
    if (flag) return global && is_same_object(global, (void *)getauxval(AT_PHDR)) ? global : flag;

    /* A process may have two copies of HDF5, and the other's flag says nothing. */
    flag = address_in_program(&symbol) ?: global;
    return flag && is_same_object(flag, user) ? flag : NULL;
}

bool is_in_hdf5_shutdown(const struct file *file) {
    return file->hdf5_shutdown_flag && *file->hdf5_shutdown_flag;
}

/* As it shuts down, HDF5 flushes a file that is open twice. That does not show that it is finished. */
bool may_be_sync_at_shutdown(const struct file *file) {
    if (file->hdf5_shutdown_flag) return is_in_hdf5_shutdown(file);
    return file->may_be_hdf5 && program_end() != GOING_ON;
}

/* Collective. */
static bool on_any_rank(struct file *file, int holds) {
    begin_collective(file);
    PMPI_Allreduce(MPI_IN_PLACE, &holds, 1, MPI_INT, MPI_LOR, file->comm);
    end_collective(file);
    return holds;
}

/* Collective. Whether the bytes are HDF5's, if only they can tell. */
static bool has_hdf5_signature(struct file *file) {
    /* On a network file system, only the rank that has written the signature may see it yet. */
    bool looks = file->ranks.rank == 0 || file->has_tried_to_write;
    return on_any_rank(file, looks && may_have_hdf5_signature(file->handle));
}

enum hdf5_close judge_hdf5_close(struct file *file, void *caller) {
    if (!file->may_be_hdf5) return FINISHED;
    enum program_end end = program_end();
    if (!on_any_rank(file, end != GOING_ON && find_caller(caller, contains_hdf5))) return FINISHED;

    bool is_shutting_down = is_in_hdf5_shutdown(file);
    bool is_programs_own = end == GOING_ON || (file->hdf5_shutdown_flag && !is_shutting_down);
    bool is_touched = file->has_tried_to_write || file->mode & MPI_MODE_CREATE;
    bool has_failed = on_any_rank(file, end == FAILING) && on_any_rank(file, is_touched);
    if (!has_failed && !(on_any_rank(file, !is_programs_own) && on_any_rank(file, file->lacks_flush)))
        return FINISHED;
    /* A program that has HDF5 linked into it also closes files of its own. */
    if (!on_any_rank(file, is_shutting_down || is_hdf5(caller)) && !has_hdf5_signature(file)) return FINISHED;

    if (file->ranks.rank == 0)
        fprintf(stderr, "sheaf: an HDF5 file is not committed, since the program %s\n",
                has_failed ? "had not closed it before an exit whose status is not known to be 0"
                           : "has ended without closing or flushing it. Call H5Fclose or nc_close first");
    return is_programs_own ? UNFINISHED_BY_PROGRAM : UNFINISHED_BY_HDF5;
}

/* A program that is giving up calls H5close too, and only its exit will show which kind this is. To put
 * off the commit until then would hide a whole save from whatever the program does next. */
bool is_left_to_h5close(struct file *file) {
    return file->may_be_hdf5 && on_any_rank(file, is_in_hdf5_shutdown(file)) && on_any_rank(file, file->lacks_flush);
}

static bool had_hdf5_signature(struct file *file, const char *path) {
    if (file->core) return may_have_hdf5_signature(file->handle);
    /* A read of the draft would first fill it with a copy of the whole file. */
    MPI_File old;
    path += path_driver_length(path);
    if (access(path, R_OK) != 0) return errno != ENOENT;
    if (NATIVE_FILE(open, (MPI_COMM_SELF, path, MPI_MODE_RDONLY, MPI_INFO_NULL, &old)) != MPI_SUCCESS) return true;
    bool had_signature = may_have_hdf5_signature(old);
    NATIVE_FILE(close, (&old));
    return had_signature;
}

void look_for_hdf5_create(struct file *file, const char *path) {
    if (file->may_be_hdf5) file->hdf5_shutdown_flag = find_shutdown_flag(file->opener);
    file->may_be_netcdf = file->may_be_hdf5 && is_in_netcdf_open();
    if (!file->may_be_hdf5 || !(file->mode & MPI_MODE_CREATE) || file->mode & MPI_MODE_DELETE_ON_CLOSE) return;
    /* HDF5 empties the file next. If the program ends there, HDF5's close may not write a byte. */
    file->lacks_flush = true;
    file->is_created_by_hdf5 = is_within(&hdf5_open);
    bool is_hidden = !file->is_created_by_hdf5 && !hdf5_open.in_program && !file->is_main_handle &&
                     find_caller(file->opener, contains_hdf5);
    if (!on_any_rank(file, is_hidden)) return;
    file->may_replace_hdf5 = on_any_rank(file, file->ranks.rank == 0 && had_hdf5_signature(file, path));
}

bool is_in_hdf5_create(const struct file *file, void *caller) {
    if (file->may_replace_hdf5) return !file->has_tried_to_write;
    return file->is_created_by_hdf5 ? is_within(&hdf5_open) : is_hdf5(caller);
}

static bool is_left_empty(struct file *file) {
    char bytes[MOST_SCRAP_BYTES];
    MPI_Status status;
    int length;
    if (!file->has_tried_to_write || PMPI_File_read_at(file->handle, 0, bytes, sizeof bytes, MPI_BYTE, &status)) return false;
    PMPI_Get_count(&status, MPI_BYTE, &length);
    return length < MOST_SCRAP_BYTES && is_empty_hdf5_file(bytes, length);
}

/* H5Fcreate opens and empties the file before it has checked all its settings, and some ranks may write.
 * The stack tells its close from that of a file which is meant to be empty, as one of HDF5's split driver
 * may be. Without symbols, the sign is that an HDF5 file is to be replaced by a few bytes with no signature.
 * Those of nc_abort have one, but unlike any save of netCDF's they have no content, and were never synced. */
bool is_refused_by_hdf5(struct file *file) {
    if (!file->may_replace_hdf5) return file->is_created_by_hdf5 && is_within(&hdf5_open);
    if (on_any_rank(file, file->written > MOST_SCRAP_BYTES)) return false;
    bool may_be_netcdf_abort = !file->has_tried_to_sync && is_from_nameless_netcdf(file->opener) && is_left_empty(file);
    if (!on_any_rank(file, may_be_netcdf_abort) && has_hdf5_signature(file)) return false;
    if (file->ranks.rank == 0)
        fprintf(stderr, "sheaf: an HDF5 file is kept, since next to nothing was written in its place, as when "
                        "H5Fcreate fails or nc_abort is called. To empty such a file, delete it first\n");
    return true;
}
