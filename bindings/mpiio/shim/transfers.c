/* Reading and writing. Only a nonblocking collective call outlasts the function that starts it.
 *
 * MPI lets a split collective call wait for the other ranks, so it is the blocking one. */
#include "shim.h"
#include "short_reads.h"

#include <stdio.h>

static int move(struct file *file, struct call call, uint64_t *moved) {
    *moved = 0;
    int class = mpi_class(core_transfer(file->core, &call, moved));
    if (class != MPI_SUCCESS && !call.transfer.writes && may_move_variables(file)) file->has_lost_read = true;
    if (class == MPI_SUCCESS && !call.transfer.writes) *moved = complete_short_read(file, &call, *moved);
    return class;
}

void report(uint64_t moved, MPI_Status *status) {
    if (!status || status == MPI_STATUS_IGNORE) return;
    PMPI_Status_set_elements_x(status, MPI_BYTE, moved);
    PMPI_Status_set_cancelled(status, false);
}

static int blocking(struct file *file, struct call call, MPI_Status *status) {
    uint64_t moved;
    int class = move(file, call, &moved);
    report(moved, status);
    return class;
}

/* An independent nonblocking call is over when it starts. So its request's state pointer just holds
 * the number of bytes that were moved. */

static int query_request(void *moved, MPI_Status *status) {
    report((uintptr_t)moved, status);
    return MPI_SUCCESS;
}

static int free_request(void *moved __attribute__((unused))) {
    return MPI_SUCCESS;
}

static int cancel_request(void *moved __attribute__((unused)), int done __attribute__((unused))) {
    return MPI_SUCCESS;
}

static int nonblocking(struct file *file, struct call call, MPI_Request *request) {
    uint64_t moved;
    *request = MPI_REQUEST_NULL;
    if (call.transfer.together) return start_request(file, &call, request);
    int class = move(file, call, &moved);
    if (class != MPI_SUCCESS) return class;
    PMPI_Grequest_start(query_request, free_request, cancel_request, (void *)(uintptr_t)moved,
                        request);
    return PMPI_Grequest_complete(*request);
}

static int out_of_turn(const char *why) {
    fprintf(stderr, "sheaf: %s\n", why);
    return MPI_ERR_IO;
}

static int begin_split(struct file *file, struct call call) {
    if (file->split.has_begun) return out_of_turn("the last split call has not been ended");
    int class = move(file, call, &file->split.moved);
    file->split.has_begun = class == MPI_SUCCESS;
    return class;
}

static int end_split(struct file *file, MPI_Status *status) {
    if (!file->split.has_begun) return out_of_turn("no split call has begun");
    file->split.has_begun = false;
    report(file->split.moved, status);
    return MPI_SUCCESS;
}

#define CALL(writes, together, offset, is_shared)                                                  \
    ((struct call){{writes, together}, offset, is_shared, {buffer, count, MPI_Type_c2f(type)}})

/* Begins every transfer, to a stored file or an ordinary path. */
#define NOTE_TRANSFER(file, writes) (writes ? note_write(file, buffer, count, type) : (void)0)

#define THIS_WRITE EDIT(WRITE, length_of_write(count, type))

/* Whether the ranks of an ordinary path may wait for each other in a call of this form. */
#define MAY_WAIT_blocking true
#define MAY_WAIT_nonblocking false

/* MPI may carry such a write on in a later call, whose failure may then be this one's. */
static void note_nonblocking_write(struct file *file, bool together) {
    file->watch.collective_writes += together;
    file->watch.has_begun_nonblocking = true;
}

/* What follows an independent write to an ordinary path that has given `code`. */
#define AFTER_blocking(code) code
#define AFTER_nonblocking(code) after_start(file, code, count, type, result)

/* What follows a collective one that MPI has accepted. */
#define FOLLOW_blocking (void)0
#define FOLLOW_nonblocking follow_collective_write(&file->watch, *result)

/* Follows the start of an empty call, which has given `code`. The program gets its request, and learns
 * of the refusal when it waits. A wait here would hang a rank that needs a message before it starts. */
static int refuse_later(MPI_File handle, int code, const MPI_Request *request, int refusal) {
    if (code == MPI_SUCCESS) refuse_request(handle, *request, refusal);
    return code;
}

/* The result of a call whose draft could not be made ready. In a nonblocking collective call the
 * other ranks may not know that. They would wait for ever unless this one took part, with nothing. */
#define REFUSED_blocking(call, together) conclude(handle, refusal)
#define REFUSED_nonblocking(call, together)                                                        \
    (together ? (count = 0, refuse_later(handle, call, result, refusal)) : conclude(handle, refusal))

#define POINTER(has_offset, is_shared, together)                                                   \
    (has_offset ? NO_POINTER : !is_shared ? OWN_POINTER : together ? ORDERED_POINTER : SHARED_POINTER)

#define TAKE_OVER_TRANSFER(name, parameters, arguments, action, writes, together, is_shared, form, \
                           has_offset, offset)                                                     \
    TAKE_OVER_BOTH(name, parameters, arguments, (NOTE_TRANSFER(file, writes), action), ({          \
        NOTE_TRANSFER(file, writes);                                                               \
        if (writes && !MAY_WAIT_##form) note_nonblocking_write(file, together);                    \
        if (writes && (is_shared || !MAY_WAIT_##form)) file->may_hold_writes_back = true;          \
        enum pointer pointer = POINTER(has_offset, is_shared, together);                           \
        struct stretch stretch = locate_transfer(file, writes, pointer, offset, count, type);      \
        struct own_write call = {together, has_offset, offset, count, type};                       \
        bool is_own = writes && (MAY_WAIT_##form || !together) && !is_shared;                      \
        const struct edit *edit = writes ? THIS_WRITE : NULL;                                      \
        int refusal = is_own ? before_write(file, &call, edit)                                     \
                             : before_access(file, together && MAY_WAIT_##form, edit);             \
        int code = refusal ? REFUSED_##form(NATIVE_FILE(name, arguments), together)                \
                   : is_own ? after_write(file, &call, NATIVE_FILE(name, arguments))               \
                   : writes ? after_change(file, NATIVE_FILE(name, arguments))                     \
                            : after_read(NATIVE_FILE(name, arguments));                            \
        if (!refusal) count_transfer(file, stretch, code);                                         \
        if (writes && together && !refusal && code == MPI_SUCCESS) FOLLOW_##form;                  \
        writes && !together ? AFTER_##form(code) : code;                                           \
    }))

#define AT_POINTER(name, Count, Buffer, writes, together, is_shared, form, Result)                 \
    TAKE_OVER_TRANSFER(                                                                            \
        name, (MPI_File handle, Buffer buffer, Count count, MPI_Datatype type, Result *result),    \
        (handle, buffer, count, type, result),                                                     \
        form(file, CALL(writes, together, NULL, is_shared), result), writes, together, is_shared,  \
        form, false, 0)
#define AT_OFFSET(name, Count, Buffer, writes, together, is_shared, form, Result)                  \
    TAKE_OVER_TRANSFER(name,                                                                       \
                       (MPI_File handle, MPI_Offset at, Buffer buffer, Count count,                \
                        MPI_Datatype type, Result *result),                                        \
                       (handle, at, buffer, count, type, result),                                  \
                       form(file, CALL(writes, together, &(int64_t){at}, is_shared), result),      \
                       writes, together, is_shared, form, true, at)

/* Follows the end of a split write to an ordinary path, which has given `code`. */
static int after_split_write(struct file *file, int code) {
    if (code == MPI_SUCCESS) file->watch.is_in_split_write = false;
    return code;
}

#define TAKE_OVER_BEGIN(name, parameters, arguments, call, writes, pointer, offset)                \
    TAKE_OVER_BOTH(name, parameters, arguments,                                                    \
                   (NOTE_TRANSFER(file, writes), begin_split(file, call)), ({                      \
        NOTE_TRANSFER(file, writes);                                                               \
        if (writes) file->watch.is_in_split_write = file->may_hold_writes_back = true;             \
        struct stretch stretch = locate_transfer(file, writes, pointer, offset, count, type);      \
        int code = ACCESS_PATH(name, arguments, writes, true, THIS_WRITE);                         \
        count_transfer(file, stretch, code);                                                       \
    }))

#define BEGIN_AT_POINTER(name, Count, Buffer, writes, is_shared)                                   \
    TAKE_OVER_BEGIN(name, (MPI_File handle, Buffer buffer, Count count, MPI_Datatype type),        \
                    (handle, buffer, count, type), CALL(writes, true, NULL, is_shared), writes,    \
                    POINTER(false, is_shared, true), 0)
#define BEGIN_AT_OFFSET(name, Count, Buffer, writes, is_shared)                                    \
    TAKE_OVER_BEGIN(                                                                               \
        name, (MPI_File handle, MPI_Offset at, Buffer buffer, Count count, MPI_Datatype type),     \
        (handle, at, buffer, count, type), CALL(writes, true, &(int64_t){at}, is_shared), writes,  \
        NO_POINTER, at)
#define END(name, Buffer, writes)                                                                  \
    TAKE_OVER_BOTH(name, (MPI_File handle, Buffer buffer, MPI_Status *status),                     \
                   (handle, buffer, status), end_split(file, status), ({                           \
        int code = NATIVE_FILE(name, (handle, buffer, status));                                    \
        writes ? after_split_write(file, code) : code;                                             \
    }))

#define EVERY_FORM(name, place, Buffer, writes)                                                    \
    COUNTED(place, name, Buffer, writes, false, false, blocking, MPI_Status)                       \
    COUNTED(place, name##_all, Buffer, writes, true, false, blocking, MPI_Status)                  \
    COUNTED(place, i##name, Buffer, writes, false, false, nonblocking, MPI_Request)                \
    COUNTED(place, i##name##_all, Buffer, writes, true, false, nonblocking, MPI_Request)           \
    COUNTED(BEGIN_##place, name##_all_begin, Buffer, writes, false)                                \
    END(name##_all_end, Buffer, writes)

#define EVERY_SHARED_FORM(name, Buffer, writes)                                                    \
    COUNTED(AT_POINTER, name##_shared, Buffer, writes, false, true, blocking, MPI_Status)          \
    COUNTED(AT_POINTER, name##_ordered, Buffer, writes, true, true, blocking, MPI_Status)          \
    COUNTED(AT_POINTER, i##name##_shared, Buffer, writes, false, true, nonblocking, MPI_Request)   \
    COUNTED(BEGIN_AT_POINTER, name##_ordered_begin, Buffer, writes, true)                          \
    END(name##_ordered_end, Buffer, writes)

EVERY_FORM(read, AT_POINTER, void *, false)
EVERY_FORM(read_at, AT_OFFSET, void *, false)
EVERY_FORM(write, AT_POINTER, const void *, true)
EVERY_FORM(write_at, AT_OFFSET, const void *, true)
EVERY_SHARED_FORM(read, void *, false)
EVERY_SHARED_FORM(write, const void *, true)
