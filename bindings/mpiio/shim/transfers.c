/* Reading and writing. Whatever its form, a transfer is over when the call that starts it returns.
 *
 * MPI lets a split collective call wait for the other ranks, so it is the blocking one. It does not
 * let a nonblocking call wait for them, so that is independent even where it is named collective. */
#include "shim.h"

#include <stdio.h>

struct access {
    struct transfer kind;
    /* Null for the file pointer. */
    const int64_t *offset;
    const void *buffer;
    MPI_Count count;
    MPI_Datatype type;
};

static int move(struct file *file, struct access it, uint64_t *moved) {
    *moved = 0;
    return mpi_class(core_transfer(file->core, it.kind, it.offset, it.buffer, it.count,
                                   MPI_Type_c2f(it.type), moved));
}

static void report(uint64_t moved, MPI_Status *status) {
    if (!status || status == MPI_STATUS_IGNORE) return;
    PMPI_Status_set_elements_x(status, MPI_BYTE, moved);
    PMPI_Status_set_cancelled(status, false);
}

static int blocking(struct file *file, struct access access, MPI_Status *status) {
    uint64_t moved;
    int class = move(file, access, &moved);
    report(moved, status);
    return class;
}

/* A request's whole state is the number of bytes that were moved, in the place of a pointer. */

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

static int nonblocking(struct file *file, struct access access, MPI_Request *request) {
    uint64_t moved;
    *request = MPI_REQUEST_NULL;
    int class = move(file, access, &moved);
    if (class != MPI_SUCCESS) return class;
    PMPI_Grequest_start(query_request, free_request, cancel_request, (void *)(uintptr_t)moved,
                        request);
    return PMPI_Grequest_complete(*request);
}

static int out_of_turn(const char *why) {
    fprintf(stderr, "sheaf: %s\n", why);
    return MPI_ERR_IO;
}

static int begin_split(struct file *file, struct access access) {
    if (file->split.has_begun) return out_of_turn("the last split call has not been ended");
    int class = move(file, access, &file->split.moved);
    file->split.has_begun = class == MPI_SUCCESS;
    return class;
}

static int end_split(struct file *file, MPI_Status *status) {
    if (!file->split.has_begun) return out_of_turn("no split call has begun");
    file->split.has_begun = false;
    report(file->split.moved, status);
    return MPI_SUCCESS;
}

#define ACCESS(writes, together, offset)                                                           \
    ((struct access){{writes, together}, offset, buffer, count, type})

#define AT_POINTER(name, Count, Buffer, writes, together, form, Result)                            \
    TAKE_OVER(name,                                                                                \
              (MPI_File handle, Buffer buffer, Count count, MPI_Datatype type, Result *result),    \
              (handle, buffer, count, type, result),                                               \
              form(file, ACCESS(writes, together, NULL), result))
#define AT_OFFSET(name, Count, Buffer, writes, together, form, Result)                             \
    TAKE_OVER(name,                                                                                \
              (MPI_File handle, MPI_Offset at, Buffer buffer, Count count, MPI_Datatype type,      \
               Result *result),                                                                    \
              (handle, at, buffer, count, type, result),                                           \
              form(file, ACCESS(writes, together, &(int64_t){at}), result))
#define BEGIN_AT_POINTER(name, Count, Buffer, writes)                                              \
    TAKE_OVER(name, (MPI_File handle, Buffer buffer, Count count, MPI_Datatype type),              \
              (handle, buffer, count, type), begin_split(file, ACCESS(writes, true, NULL)))
#define BEGIN_AT_OFFSET(name, Count, Buffer, writes)                                               \
    TAKE_OVER(name,                                                                                \
              (MPI_File handle, MPI_Offset at, Buffer buffer, Count count, MPI_Datatype type),     \
              (handle, at, buffer, count, type),                                                   \
              begin_split(file, ACCESS(writes, true, &(int64_t){at})))
#define END(name, Buffer)                                                                          \
    TAKE_OVER(name, (MPI_File handle, Buffer buffer, MPI_Status *status),                          \
              (handle, buffer, status), end_split(file, status))

#define EVERY_FORM(name, place, Buffer, writes)                                                    \
    COUNTED(place, name, Buffer, writes, false, blocking, MPI_Status)                              \
    COUNTED(place, name##_all, Buffer, writes, true, blocking, MPI_Status)                         \
    COUNTED(place, i##name, Buffer, writes, false, nonblocking, MPI_Request)                       \
    COUNTED(place, i##name##_all, Buffer, writes, false, nonblocking, MPI_Request)                 \
    COUNTED(BEGIN_##place, name##_all_begin, Buffer, writes)                                       \
    END(name##_all_end, Buffer)

EVERY_FORM(read, AT_POINTER, void *, false)
EVERY_FORM(read_at, AT_OFFSET, void *, false)
EVERY_FORM(write, AT_POINTER, const void *, true)
EVERY_FORM(write_at, AT_OFFSET, const void *, true)
