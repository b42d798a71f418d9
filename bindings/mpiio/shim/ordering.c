/* On a POSIX file system a write that has returned lies before whatever another rank does once it has
 * heard from the writer. HDF5 has no other rule, and nothing shows the end of one of its transfers.
 *
 * So a rank publishes its writes to HDF5's files before any call by which another could hear from it,
 * and after such a call its next read looks for what others have published. It does both by itself,
 * so no rank waits for another here, and the communicator does not matter.
 * MPI_Barrier is in handles.c, MPI_Allreduce and MPI_Bcast in hdf5.c, and the waits in requests.c. */
#include "shim.h"

#include <errno.h>

_Atomic bool has_hdf5_opened;

/* How many calls there have been in which this process may have heard from another. */
static _Atomic uint64_t messages;

void before_message(void) {
    /* The core's own messages are sent with a file's lock held. */
    if (!has_hdf5_opened || core_is_calling()) return;
    int cause = errno;
    publish_hdf5_writes();
    errno = cause;
}

int after_message(int code) {
    if (has_hdf5_opened && !core_is_calling()) messages++;
    return code;
}

void heed_messages(struct file *file) {
    uint64_t count = messages;
    if (file->heeded_messages == count) return;
    core_mark_stale(file->core);
    file->heeded_messages = count;
}

#define ORDER(function, parameters, arguments)                                                     \
    int function parameters {                                                                      \
        if (!has_hdf5_opened) return NEXT(function) arguments;                                     \
        before_message();                                                                          \
        return after_message(NEXT(function) arguments);                                            \
    }

#define MESSAGE(name, parameters, arguments) BOTH_NAMES(ORDER, name, parameters, arguments)

#define LISTED(...) __VA_ARGS__
#define NONBLOCKING(name, parameters, arguments)                                                   \
    MESSAGE(name, (LISTED parameters, MPI_Request *request), (LISTED arguments, request))
#define BOTH_FORMS(blocking, nonblocking, parameters, arguments)                                   \
    MESSAGE(blocking, parameters, arguments) NONBLOCKING(nonblocking, parameters, arguments)
#define WITH_STATUS(name, parameters, arguments)                                                   \
    MESSAGE(name, (LISTED parameters, MPI_Status *status), (LISTED arguments, status))

/* The parameters and the arguments that several functions share. */
#define TO_ONE(Buffer, Count)                                                                      \
    (Buffer buffer, Count count, MPI_Datatype type, int peer, int tag, MPI_Comm comm),             \
        (buffer, count, type, peer, tag, comm)
#define SWAP(Count)                                                                                \
    (const void *out, Count sent, MPI_Datatype out_type, int to, int out_tag, void *in, Count got, \
     MPI_Datatype in_type, int from, int in_tag, MPI_Comm comm),                                   \
        (out, sent, out_type, to, out_tag, in, got, in_type, from, in_tag, comm)
#define SWAP_IN_PLACE(Count)                                                                       \
    (void *buffer, Count count, MPI_Datatype type, int to, int out_tag, int from, int in_tag,      \
     MPI_Comm comm),                                                                               \
        (buffer, count, type, to, out_tag, from, in_tag, comm)
#define BROADCAST(Count)                                                                           \
    (void *buffer, Count count, MPI_Datatype type, int root, MPI_Comm comm), (buffer, count, type, root, comm)
#define REDUCTION(Count)                                                                           \
    (const void *out, void *in, Count count, MPI_Datatype type, MPI_Op operation, MPI_Comm comm),  \
        (out, in, count, type, operation, comm)
#define REDUCTION_TO_ROOT(Count)                                                                   \
    (const void *out, void *in, Count count, MPI_Datatype type, MPI_Op operation, int root, MPI_Comm comm), \
        (out, in, count, type, operation, root, comm)

/* One side of an exchange, which has the same for every rank, or counts, or counts and types. */
#define SAME(side, Count, Place) Count side##_count, MPI_Datatype side##_type
#define SAME_ARGUMENTS(side) side##_count, side##_type
#define COUNTS(side, Count, Place) const Count *side##_counts, const Place *side##_places, MPI_Datatype side##_type
#define COUNTS_ARGUMENTS(side) side##_counts, side##_places, side##_type
#define TYPES(side, Count, Place)                                                                  \
    const Count *side##_counts, const Place *side##_places, const MPI_Datatype *side##_types
#define TYPES_ARGUMENTS(side) side##_counts, side##_places, side##_types
#define EXCHANGE(Out, In, ...)                                                                     \
    (const void *out, Out(out, __VA_ARGS__), void *in, In(in, __VA_ARGS__), MPI_Comm comm),        \
        (out, Out##_ARGUMENTS(out), in, In##_ARGUMENTS(in), comm)
#define EXCHANGE_WITH_ROOT(Out, In, ...)                                                           \
    (const void *out, Out(out, __VA_ARGS__), void *in, In(in, __VA_ARGS__), int root, MPI_Comm comm), \
        (out, Out##_ARGUMENTS(out), in, In##_ARGUMENTS(in), root, comm)

/* These let a macro above stand for two arguments. */
#define ONLY(form, name, ...) form(name, __VA_ARGS__)
#define PAIR(blocking, nonblocking, ...) BOTH_FORMS(blocking, nonblocking, __VA_ARGS__)

#define EVERY_COUNTED(c, Count, Place)                                                             \
    PAIR(Send##c, Isend##c, TO_ONE(const void *, Count))                                           \
    PAIR(Bsend##c, Ibsend##c, TO_ONE(const void *, Count))                                         \
    PAIR(Rsend##c, Irsend##c, TO_ONE(const void *, Count))                                         \
    PAIR(Ssend##c, Issend##c, TO_ONE(const void *, Count))                                         \
    ONLY(WITH_STATUS, Recv##c, TO_ONE(void *, Count))                                              \
    ONLY(NONBLOCKING, Irecv##c, TO_ONE(void *, Count))                                             \
    ONLY(WITH_STATUS, Sendrecv##c, SWAP(Count))                                                    \
    ONLY(WITH_STATUS, Sendrecv_replace##c, SWAP_IN_PLACE(Count))                                   \
    ONLY(NONBLOCKING, Ibcast##c, BROADCAST(Count))                                                 \
    ONLY(NONBLOCKING, Iallreduce##c, REDUCTION(Count))                                             \
    PAIR(Reduce##c, Ireduce##c, REDUCTION_TO_ROOT(Count))                                          \
    PAIR(Reduce_scatter##c, Ireduce_scatter##c, REDUCTION(const Count *))                          \
    PAIR(Reduce_scatter_block##c, Ireduce_scatter_block##c, REDUCTION(Count))                      \
    PAIR(Scan##c, Iscan##c, REDUCTION(Count))                                                      \
    PAIR(Exscan##c, Iexscan##c, REDUCTION(Count))                                                  \
    PAIR(Gather##c, Igather##c, EXCHANGE_WITH_ROOT(SAME, SAME, Count, Place))                      \
    PAIR(Gatherv##c, Igatherv##c, EXCHANGE_WITH_ROOT(SAME, COUNTS, Count, Place))                  \
    PAIR(Scatter##c, Iscatter##c, EXCHANGE_WITH_ROOT(SAME, SAME, Count, Place))                    \
    PAIR(Scatterv##c, Iscatterv##c, EXCHANGE_WITH_ROOT(COUNTS, SAME, Count, Place))                \
    PAIR(Allgather##c, Iallgather##c, EXCHANGE(SAME, SAME, Count, Place))                          \
    PAIR(Allgatherv##c, Iallgatherv##c, EXCHANGE(SAME, COUNTS, Count, Place))                      \
    PAIR(Alltoall##c, Ialltoall##c, EXCHANGE(SAME, SAME, Count, Place))                            \
    PAIR(Alltoallv##c, Ialltoallv##c, EXCHANGE(COUNTS, COUNTS, Count, Place))                      \
    PAIR(Alltoallw##c, Ialltoallw##c, EXCHANGE(TYPES, TYPES, Count, Place))                        \
    PAIR(Neighbor_allgather##c, Ineighbor_allgather##c, EXCHANGE(SAME, SAME, Count, Place))        \
    PAIR(Neighbor_allgatherv##c, Ineighbor_allgatherv##c, EXCHANGE(SAME, COUNTS, Count, Place))    \
    PAIR(Neighbor_alltoall##c, Ineighbor_alltoall##c, EXCHANGE(SAME, SAME, Count, Place))          \
    PAIR(Neighbor_alltoallv##c, Ineighbor_alltoallv##c, EXCHANGE(COUNTS, COUNTS, Count, Place))    \
    PAIR(Neighbor_alltoallw##c, Ineighbor_alltoallw##c, EXCHANGE(TYPES, TYPES, Count, MPI_Aint))

EVERY_COUNTED(, int, int)
NONBLOCKING(Ibarrier, (MPI_Comm comm), (comm))
MESSAGE(Start, (MPI_Request *request), (request))
MESSAGE(Startall, (int count, MPI_Request *requests), (count, requests))
WITH_STATUS(Probe, (int from, int tag, MPI_Comm comm), (from, tag, comm))
WITH_STATUS(Iprobe, (int from, int tag, MPI_Comm comm, int *found), (from, tag, comm, found))
WITH_STATUS(Mprobe, (int from, int tag, MPI_Comm comm, MPI_Message *message), (from, tag, comm, message))
WITH_STATUS(Improbe, (int from, int tag, MPI_Comm comm, int *found, MPI_Message *message),
            (from, tag, comm, found, message))

MESSAGE(Win_fence, (int assertion, MPI_Win window), (assertion, window))
MESSAGE(Win_post, (MPI_Group group, int assertion, MPI_Win window), (group, assertion, window))
MESSAGE(Win_start, (MPI_Group group, int assertion, MPI_Win window), (group, assertion, window))
MESSAGE(Win_complete, (MPI_Win window), (window))
MESSAGE(Win_wait, (MPI_Win window), (window))
MESSAGE(Win_test, (MPI_Win window, int *done), (window, done))
MESSAGE(Win_lock, (int kind, int rank, int assertion, MPI_Win window), (kind, rank, assertion, window))
MESSAGE(Win_lock_all, (int assertion, MPI_Win window), (assertion, window))
MESSAGE(Win_unlock, (int rank, MPI_Win window), (rank, window))
MESSAGE(Win_unlock_all, (MPI_Win window), (window))
MESSAGE(Win_flush, (int rank, MPI_Win window), (rank, window))
MESSAGE(Win_flush_all, (MPI_Win window), (window))
MESSAGE(Win_sync, (MPI_Win window), (window))

#if MPI_VERSION >= 4
EVERY_COUNTED(_c, MPI_Count, MPI_Aint)
ONLY(MESSAGE, Allreduce_c, REDUCTION(MPI_Count))
ONLY(MESSAGE, Bcast_c, BROADCAST(MPI_Count))
ONLY(NONBLOCKING, Isendrecv, SWAP(int))
ONLY(NONBLOCKING, Isendrecv_c, SWAP(MPI_Count))
ONLY(NONBLOCKING, Isendrecv_replace, SWAP_IN_PLACE(int))
ONLY(NONBLOCKING, Isendrecv_replace_c, SWAP_IN_PLACE(MPI_Count))
#endif
