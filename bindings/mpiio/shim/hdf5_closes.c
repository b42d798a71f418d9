/* HDF5 also closes files that nobody has finished: when the program ends, and when it refuses to create one.
 * Those closes make the same calls as any other, and must not replace the last save. */
#include "shim.h"

#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

/* That of version 1. A write that also has the root group is longer. */
enum { LONGEST_SUPERBLOCK = 100 };
/* More than a failing H5Fcreate writes, which is at most the superblock's extension and its tables. */
enum { MOST_SCRAP_BYTES = 1024 };

/* Not H5Fcreate, which also calls the program's error handler. That may close a save. */
static struct function hdf5_open = {.name = "H5F_open"};

static bool begins_with_signature(const void *buffer, int count, MPI_Datatype type) {
    char bytes[LONGEST_SUPERBLOCK] = "";
    PMPI_Pack(buffer, count, type, bytes, sizeof bytes, &(int){0}, MPI_COMM_SELF);
    return memcmp(bytes, HDF5_SIGNATURE, strlen(HDF5_SIGNATURE)) == 0;
}

void note_hdf5_write(struct file *file, const void *buffer, MPI_Count count, MPI_Datatype type) {
    if (!file->may_be_hdf5 || count <= 0 || !type || type == MPI_DATATYPE_NULL) return;
    MPI_Count type_size, length;
    PMPI_Type_size_x(type, &type_size);
    if (type_size <= 0 || __builtin_mul_overflow(count, type_size, &length)) return;
    /* A close rewrites the superblock although nothing has changed. Whatever else it writes is a change
     * that HDF5 has held back since the last sync, such as a new dataset. */
    if (has_end_begun() && length <= LONGEST_SUPERBLOCK && begins_with_signature(buffer, count, type)) return;
    file->written += length;
    file->has_changed_since_sync = true;
}

/* HDF5 has a flag that is set only while it shuts down. A plug-in's HDF5 is found only on the stack.
 * No other library may be opened: if its destructor is the caller, glibc would run its constructors again. */
static const bool *find_shutdown_flag(void *caller) {
    static const char FLAG[] = "H5_libterm_g";
    Dl_info place;
    void *in_hdf5 = find_caller(caller, is_hdf5);
    void *library = in_hdf5 && dladdr(in_hdf5, &place) ? dlopen(place.dli_fname, RTLD_LAZY | RTLD_NOLOAD) : NULL;
    const bool *flag = library ? dlsym(library, FLAG) : NULL;
    if (library) dlclose(library);
    if (flag) return flag;

    /* A process may have two copies of HDF5, and the other's flag says nothing. */
    flag = find_in_program(FLAG) ?: dlsym(RTLD_DEFAULT, FLAG);
    return is_same_object(flag, find_caller(caller, contains_hdf5)) ? flag : NULL;
}

void note_hdf5_sync(struct file *file, void *caller) {
    if (!file->may_be_hdf5) return;
    /* As it shuts down, HDF5 flushes a file that is open twice. That does not show that it is finished. */
    if (program_end() != GOING_ON) {
        const bool *is_shutting_down = find_shutdown_flag(caller);
        if (!is_shutting_down || *is_shutting_down) return;
    }
    file->has_changed_since_sync = false;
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

    const bool *flag = find_shutdown_flag(caller);
    bool is_shutting_down = flag && *flag;
    bool is_programs_own = end == GOING_ON || (flag && !is_shutting_down);
    bool is_touched = file->has_tried_to_write || file->mode & MPI_MODE_CREATE;
    bool has_failed = on_any_rank(file, end == FAILING) && on_any_rank(file, is_touched);
    if (!has_failed && !(on_any_rank(file, !is_programs_own) && on_any_rank(file, file->has_changed_since_sync)))
        return FINISHED;
    /* A program that has HDF5 linked into it also closes files of its own. */
    if (!on_any_rank(file, is_shutting_down || is_hdf5(caller)) && !has_hdf5_signature(file)) return FINISHED;

    if (file->ranks.rank == 0)
        fprintf(stderr, "sheaf: an HDF5 file is not committed, since the program %s\n",
                has_failed ? "had not closed it before an exit whose status is not known to be 0"
                           : "has ended without closing or flushing it. Call H5Fclose or nc_close first");
    return is_programs_own ? UNFINISHED_BY_PROGRAM : UNFINISHED_BY_HDF5;
}

static bool had_hdf5_signature(struct file *file, const char *path) {
    if (file->core) return may_have_hdf5_signature(file->handle);
    /* A read of the draft would first fill it with a copy of the whole file. */
    MPI_File old;
    path += path_driver_length(path);
    if (access(path, R_OK) != 0) return errno != ENOENT;
    if (NATIVE(File_open)(MPI_COMM_SELF, path, MPI_MODE_RDONLY, MPI_INFO_NULL, &old) != MPI_SUCCESS) return true;
    bool had_signature = may_have_hdf5_signature(old);
    NATIVE(File_close)(&old);
    return had_signature;
}

void look_for_hdf5_create(struct file *file, const char *path) {
    if (!file->may_be_hdf5 || !(file->mode & MPI_MODE_CREATE) || file->mode & MPI_MODE_DELETE_ON_CLOSE) return;
    file->is_created_by_hdf5 = is_within(&hdf5_open);
    bool is_hidden = !file->is_created_by_hdf5 && !hdf5_open.in_program && !file->is_main_handle &&
                     find_caller(file->opener, contains_hdf5);
    if (!on_any_rank(file, is_hidden)) return;
    file->may_replace_hdf5 = on_any_rank(file, file->ranks.rank == 0 && had_hdf5_signature(file, path));
}

/* H5Fcreate opens and empties the file before it has checked all its settings, and some ranks may write.
 * The stack tells its close from that of a file which is meant to be empty, as one of HDF5's split driver
 * may be. Without symbols, the sign is that an HDF5 file is to be replaced by a few bytes with no signature. */
bool is_refused_by_hdf5(struct file *file) {
    if (!file->may_replace_hdf5) return file->is_created_by_hdf5 && is_within(&hdf5_open);
    if (on_any_rank(file, file->written > MOST_SCRAP_BYTES) || has_hdf5_signature(file)) return false;
    if (file->ranks.rank == 0)
        fprintf(stderr, "sheaf: an HDF5 file is kept, since next to nothing was written in its place, as when "
                        "H5Fcreate fails. To empty such a file, delete it first\n");
    return true;
}
