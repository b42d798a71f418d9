/* HDF5 counts on a POSIX file system, where any message orders the writes before it.
 *
 * A collective transfer begins with MPI_Allreduce, and may then be made as independent ones. A rank
 * that has written metadata tells the others by MPI_Bcast. Both are on the communicator with which
 * HDF5 has opened the file, a duplicate that only it has. So on that one they publish the file's writes.
 * HDF5's other collectives, but for MPI_Barrier, follow such an MPI_Allreduce in the same transfer.
 * On any other communicator the two are messages like the rest: see ordering.c. */
#include "shim.h"

#include <pthread.h>
#include <string.h>

/* Of the attribute that gives such a communicator its file's `hdf5_number`. A communicator that is freed
 * loses it, and a duplicate does not get it. */
static _Atomic int number_key = MPI_KEYVAL_INVALID;

static void make_key(void) {
    int key;
    PMPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, MPI_COMM_NULL_DELETE_FN, &key, NULL);
    number_key = key;
}

bool is_hdf5(void *caller) {
    Dl_info found;
    if (!dladdr(caller, &found) || !found.dli_fname) return false;
    const char *slash = strrchr(found.dli_fname, '/');
    return slash && strncmp(slash, "/libhdf5", strlen("/libhdf5")) == 0;
}

bool contains_hdf5(void *place) {
    /* This library has the setting's name too, and is on the stack during MPI_Finalize. */
    if (is_same_object(place, contains_hdf5)) return false;
    return is_hdf5(place) || is_linked_with(place, "HDF5_MPI_OPT_TYPES");
}

/* HDF5 may be behind a profiler, or be linked into a program that also opens files by itself. If such an
 * open is taken for HDF5's, the only harm is that the program publishes more often. */
static bool may_be_hdf5(void *caller, MPI_Comm comm) {
    if (comm == MPI_COMM_WORLD) return false;
    return find_caller(caller, contains_hdf5);
}

void look_for_hdf5(struct file *file, MPI_Comm comm, void *caller) {
    if (file->mode & MPI_MODE_RDONLY || file->ranks.size == 1) return;
    enum { OTHER, LIKELY, CERTAIN };
    int opener = is_hdf5(caller) ? CERTAIN : may_be_hdf5(caller, comm) ? LIKELY : OTHER;
    /* If only some ranks published together, they would wait for ever. */
    PMPI_Allreduce(MPI_IN_PLACE, &opener, 1, MPI_INT, MPI_MIN, file->comm);
    if (opener == OTHER) return;

    static pthread_once_t once = PTHREAD_ONCE_INIT;
    static _Atomic uintptr_t last_number;
    pthread_once(&once, make_key);
    file->hdf5_number = ++last_number;
    has_hdf5_opened = true;
    /* HDF5 makes one call on a file at a time. Another opener's threads might make two. */
    file->publishes_together_for_hdf5 = opener == CERTAIN || file->has_collective_barriers;
    PMPI_Comm_set_attr(comm, number_key, (void *)file->hdf5_number);
}

/* Zero unless HDF5 has opened a stored file for writing with `comm`. */
static uintptr_t hdf5_number_of(MPI_Comm comm) {
    void *number;
    int has_number = false;
    if (comm != MPI_COMM_NULL) PMPI_Comm_get_attr(comm, number_key, &number, &has_number);
    return has_number ? (uintptr_t)number : 0;
}

/* A profiler passes one name on to the other, and may do so on only some ranks. All must publish once. */
static _Thread_local bool is_in_collective;

#define ORDER_WRITES(function, parameters, arguments)                                              \
    int function parameters {                                                                      \
        if (!has_hdf5_opened || is_in_collective) return NEXT(function) arguments;                 \
        uintptr_t number = hdf5_number_of(comm);                                                   \
        if (!number) return before_message(), after_message(NEXT(function) arguments);             \
        is_in_collective = true;                                                                   \
        publish_for_hdf5(number, false);                                                           \
        before_message();                                                                          \
        int code = after_message(NEXT(function) arguments);                                        \
        publish_for_hdf5(number, true);                                                            \
        is_in_collective = false;                                                                  \
        return code;                                                                               \
    }

BOTH_NAMES(ORDER_WRITES, Allreduce,
           (const void *mine, void *all, int count, MPI_Datatype type, MPI_Op operation, MPI_Comm comm),
           (mine, all, count, type, operation, comm))
BOTH_NAMES(ORDER_WRITES, Bcast, (void *buffer, int count, MPI_Datatype type, int root, MPI_Comm comm),
           (buffer, count, type, root, comm))
