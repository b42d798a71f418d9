/* The requests of nonblocking collective calls.
 *
 * The background thread that makes such a call may not call MPI, and so cannot complete the
 * request. Instead the functions that wait for requests, or test them, are taken over, and first
 * complete the requests of calls that have ended. While the program has no such request, they only
 * pass the call on.
 *
 * They also give the error of such a call on an ordinary path that this rank has had to refuse,
 * and see the end of any other such write. */
#include "shim.h"

#include <pthread.h>
#include <stdlib.h>
#include <unistd.h>

struct request {
    MPI_Request handle;
    MPI_File file;
    /* Null once the call has ended. */
    struct core_completion *completion;
    uint64_t moved;
    int class;
    bool is_freed;
    struct request *next;
};

/* The requests whose call is still running, or that MPI has yet to free. MPI is never called under
 * the lock. */
static struct request *_Atomic requests;
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;

static void remove_if_over(struct request *request) {
    if (request->completion || !request->is_freed) return;
    struct request *before = requests;
    while (before != request && before->next != request) before = before->next;
    if (before == request) requests = request->next;
    else before->next = request->next;
    free(request);
}

/* If query() returned an error, MPI would give it to the error handler of MPI_COMM_WORLD, which
 * aborts. So the error is kept in the source and tag of the status, which mean nothing for a file,
 * until MPI has returned and outcome() reports it. */
enum { FAILED = -0x5eaf };

static _Thread_local struct call_error {
    MPI_File file;
    int class;
} call_error;

static int query(void *state, MPI_Status *status) {
    struct request *request = state;
    report(request->moved, status);
    status->MPI_SOURCE = request->class == MPI_SUCCESS ? MPI_UNDEFINED : FAILED;
    status->MPI_TAG = request->class;
    if (request->class != MPI_SUCCESS) call_error = (struct call_error){request->file, request->class};
    return MPI_SUCCESS;
}

static int release(void *state) {
    struct request *request = state;
    pthread_mutex_lock(&lock);
    request->is_freed = true;
    remove_if_over(request);
    pthread_mutex_unlock(&lock);
    return MPI_SUCCESS;
}

static int cancel(void *state __attribute__((unused)), int done __attribute__((unused))) {
    return MPI_SUCCESS;
}

int start_request(struct file *file, const struct call *call, MPI_Request *handle) {
    struct request *request = allocate(sizeof *request);
    int class = mpi_class(core_start(file->core, call, &request->completion));
    if (class != MPI_SUCCESS) {
        free(request);
        return class;
    }
    PMPI_Grequest_start(query, release, cancel, request, handle);
    request->handle = *handle;
    request->file = file->handle;
    pthread_mutex_lock(&lock);
    request->next = requests;
    requests = request;
    pthread_mutex_unlock(&lock);
    return MPI_SUCCESS;
}

/* The handle of a call that has newly ended, or else a null one. */
static MPI_Request take_ended(void) {
    MPI_Request handle = MPI_REQUEST_NULL;
    pthread_mutex_lock(&lock);
    struct request *it = requests;
    while (it && !(it->completion && core_has_ended(it->completion))) it = it->next;
    if (it) {
        it->class = mpi_class(core_result(it->completion, &it->moved));
        it->completion = NULL;
        handle = it->handle;
        remove_if_over(it);
    }
    pthread_mutex_unlock(&lock);
    return handle;
}

void complete_requests(void) {
    core_make_progress();
    for (MPI_Request handle; (handle = take_ended()) != MPI_REQUEST_NULL;)
        PMPI_Grequest_complete(handle);
}

/* Whether any of these belongs to a call that has yet to end. */
static bool is_running(int count, const MPI_Request *handles) {
    if (!requests) return false;
    bool found = false;
    complete_requests();
    pthread_mutex_lock(&lock);
    for (struct request *it = requests; it && !found; it = it->next)
        for (int i = 0; i < count && it->completion; i++) found |= handles[i] == it->handle;
    pthread_mutex_unlock(&lock);
    return found;
}

/* A refused call's request is MPI's own, so that MPI advances it just as it does on the other ranks.
 * ROMIO mixes up two calls on a file unless all ranks advance them in the same order. */
struct refusal {
    MPI_Request handle;
    struct call_error error;
    /* Not zero if this is no refusal, but a write that the watch with this number counts. */
    uint64_t watch;
    /* The place of the handle among those of the call that has claimed it. */
    int index;
    struct refusal *next;
};

static struct refusal *_Atomic refusals;

static void list_refusal(struct refusal *refusal) {
    pthread_mutex_lock(&lock);
    refusal->next = refusals;
    refusals = refusal;
    pthread_mutex_unlock(&lock);
}

void refuse_request(MPI_File file, MPI_Request handle, int class) {
    struct refusal *refusal = allocate(sizeof *refusal);
    *refusal = (struct refusal){.handle = handle, .error = {file, class}};
    list_refusal(refusal);
}

void follow_collective_write(const struct watch *watch, MPI_Request handle) {
    /* A write that is not followed counts for good. */
    struct refusal *followed = watch->number && handle != MPI_REQUEST_NULL ? calloc(1, sizeof *followed) : NULL;
    if (!followed) return;
    *followed = (struct refusal){.handle = handle, .error.class = MPI_SUCCESS, .watch = watch->number};
    list_refusal(followed);
}

/* The place of its handle among these, or else `count`. A program that waits again and again leaves it
 * where it was, or closes gaps, so the search goes down from there. */
static int place_of(const struct refusal *refusal, int count, const MPI_Request *handles) {
    int at = refusal->index < count ? refusal->index : count - 1;
    for (int left = count; left > 0; left--, at = (at > 0 ? at : count) - 1)
        if (handles[at] == refusal->handle) return at;
    return count;
}

/* Takes the refusals of these requests off the list, before a call that may free them. MPI could
 * otherwise give such a handle to another thread, whose wait would then fail. */
static struct refusal *claim_refusals(int count, const MPI_Request *handles) {
    if (!refusals || !handles || count <= 0) return NULL;
    struct refusal *claimed = NULL, *others = NULL;
    pthread_mutex_lock(&lock);
    for (struct refusal *it = refusals, *next; it; it = next) {
        next = it->next;
        it->index = place_of(it, count, handles);
        struct refusal **list = it->index < count ? &claimed : &others;
        it->next = *list;
        *list = it;
    }
    refusals = others;
    pthread_mutex_unlock(&lock);
    return claimed;
}

/* Where a wait or test puts its statuses. `filled` is their number, or null if it has only one.
 * `indices` says which request each is for, or is null if they are in the requests' order. */
struct statuses {
    const int *filled, *indices;
    MPI_Status *array;
};

static void mark_as_failed(struct statuses statuses, int index, int class) {
    for (int i = 0; statuses.filled && statuses.array != MPI_STATUSES_IGNORE && i < *statuses.filled; i++) {
        if ((statuses.indices ? statuses.indices[i] : i) != index) continue;
        statuses.array[i].MPI_SOURCE = FAILED;
        statuses.array[i].MPI_TAG = class;
    }
}

/* Keeps the errors of the requests that MPI has ended, as query() does, and lists the others again. */
static void settle_refusals(struct refusal *claimed, const MPI_Request *handles, struct statuses statuses) {
    for (struct refusal *it = claimed, *next; it; it = next) {
        next = it->next;
        if (handles[it->index] != MPI_REQUEST_NULL) {
            list_refusal(it);
            continue;
        }
        if (it->error.class != MPI_SUCCESS) {
            call_error = it->error;
            mark_as_failed(statuses, it->index, it->error.class);
        }
        if (it->watch) end_collective_write(it->watch);
        free(it);
    }
}

/* The result of a wait or test for which MPI returned `code`, including any error that has been kept. */
static int outcome(int code, struct statuses statuses) {
    struct call_error found = call_error;
    call_error.class = MPI_SUCCESS;
    if (found.class == MPI_SUCCESS) return code;
    for (int i = 0; statuses.filled && statuses.array != MPI_STATUSES_IGNORE && i < *statuses.filled; i++) {
        MPI_Status *status = &statuses.array[i];
        bool has_failed = status->MPI_SOURCE == FAILED;
        if (has_failed) status->MPI_SOURCE = MPI_UNDEFINED;
        if (has_failed || code == MPI_SUCCESS) status->MPI_ERROR = has_failed ? status->MPI_TAG : MPI_SUCCESS;
    }
    int class = conclude(find_file(found.file) ? found.file : MPI_FILE_NULL, found.class);
    return statuses.filled ? MPI_ERR_IN_STATUS : class;
}

/* The pause between tests while waiting. It is short compared with any I/O call, and long enough to
 * leave the processor to the background thread. */
enum { POLL_MICROSECONDS = 50 };

#define ONE_STATUS ((struct statuses){NULL, NULL, NULL})
#define ALL_STATUSES ((struct statuses){&n, NULL, statuses})
#define SOME_STATUSES ((struct statuses){ended, at, statuses})

#define TEST(function, parameters, arguments, count, statuses)                                     \
    int function parameters {                                                                      \
        if (!requests && !refusals) return NEXT(function) arguments;                               \
        if (requests) complete_requests();                                                         \
        struct refusal *claimed = claim_refusals(count, handles);                                  \
        int code = NEXT(function) arguments;                                                       \
        settle_refusals(claimed, handles, statuses);                                               \
        return outcome(code, statuses);                                                            \
    }

/* `test` sets `done`. Testing also lets MPI make progress, which other ranks may need. */
#define WAIT(function, parameters, arguments, count, test, statuses)                               \
    int function parameters {                                                                      \
        if (!requests && !refusals) return NEXT(function) arguments;                               \
        struct refusal *claimed = claim_refusals(count, handles);                                  \
        int code = MPI_SUCCESS, done = false;                                                      \
        while (is_running(count, handles) && (code = test) == MPI_SUCCESS && !done)                \
            usleep(POLL_MICROSECONDS);                                                             \
        if (code == MPI_SUCCESS && !done) code = NEXT(function) arguments;                         \
        settle_refusals(claimed, handles, statuses);                                               \
        return outcome(code, statuses);                                                            \
    }

/* This leaves the request to a later wait, which gives the error again. */
#define GET_STATUS(function, unused)                                                               \
    int function(MPI_Request handle, int *done, MPI_Status *status) {                              \
        if (!requests && !refusals) return NEXT(function)(handle, done, status);                   \
        if (requests) complete_requests();                                                         \
        struct refusal *claimed = claim_refusals(1, &handle);                                      \
        int code = NEXT(function)(handle, done, status);                                           \
        if (claimed && code == MPI_SUCCESS && *done) call_error = claimed->error;                  \
        if (claimed) list_refusal(claimed);                                                        \
        return outcome(code, ONE_STATUS);                                                          \
    }

/* No wait follows, so this is the last chance to tell of a refusal. A write may go on. */
#define FREE(function, unused)                                                                     \
    int function(MPI_Request *handle) {                                                            \
        struct refusal *claimed = claim_refusals(1, handle);                                       \
        for (struct refusal *it = claimed; it; it = it->next) it->watch = 0;                       \
        int code = NEXT(function)(handle);                                                         \
        settle_refusals(claimed, handle, ONE_STATUS);                                              \
        return claimed ? outcome(code, ONE_STATUS) : code;                                         \
    }

BOTH_NAMES(GET_STATUS, Request_get_status, )
BOTH_NAMES(FREE, Request_free, )

BOTH_NAMES(TEST, Test, (MPI_Request *handles, int *done, MPI_Status *status), (handles, done, status), 1,
           ONE_STATUS)
BOTH_NAMES(TEST, Testany, (int n, MPI_Request handles[], int *index, int *done, MPI_Status *status),
           (n, handles, index, done, status), n, ONE_STATUS)
BOTH_NAMES(TEST, Testall, (int n, MPI_Request handles[], int *done, MPI_Status statuses[]),
           (n, handles, done, statuses), n, ALL_STATUSES)
BOTH_NAMES(TEST, Testsome, (int n, MPI_Request handles[], int *ended, int at[], MPI_Status statuses[]),
           (n, handles, ended, at, statuses), n, SOME_STATUSES)

BOTH_NAMES(WAIT, Wait, (MPI_Request *handles, MPI_Status *status), (handles, status), 1,
           NATIVE(Test)(handles, &done, status), ONE_STATUS)
BOTH_NAMES(WAIT, Waitany, (int n, MPI_Request handles[], int *index, MPI_Status *status),
           (n, handles, index, status), n, NATIVE(Testany)(n, handles, index, &done, status), ONE_STATUS)
BOTH_NAMES(WAIT, Waitall, (int n, MPI_Request handles[], MPI_Status statuses[]),
           (n, handles, statuses), n, NATIVE(Testall)(n, handles, &done, statuses), ALL_STATUSES)
BOTH_NAMES(WAIT, Waitsome, (int n, MPI_Request handles[], int *ended, int at[], MPI_Status statuses[]),
           (n, handles, ended, at, statuses), n,
           ({ int tested = NATIVE(Testsome)(n, handles, ended, at, statuses); done = *ended; tested; }),
           SOME_STATUSES)

/* The polls of MPI 4.1, which leave a refusal to the wait that must follow. A later MPICH can take the place
 * of the one that this library was built for, so they exist even where MPI lacks them. A program that looks
 * for them at run time then finds them, and so they must work there too. */
#if defined MPICH || MPI_VERSION * 10 + MPI_SUBVERSION >= 41

static int poll_all(int n, const MPI_Request handles[], int *done, MPI_Status statuses[]) {
    int code = MPI_SUCCESS;
    *done = true;
    for (int i = 0; i < n && *done && code == MPI_SUCCESS; i++)
        code = PMPI_Request_get_status(handles[i], done, statuses == MPI_STATUSES_IGNORE ? MPI_STATUS_IGNORE : &statuses[i]);
    return code;
}

static int poll_any(int n, const MPI_Request handles[], int *index, int *done, MPI_Status *status) {
    *index = MPI_UNDEFINED;
    int code = PMPI_Request_get_status(MPI_REQUEST_NULL, done, status);
    for (int i = 0; i < n && *index == MPI_UNDEFINED && code == MPI_SUCCESS; i++) {
        if (handles[i] == MPI_REQUEST_NULL) continue;
        code = PMPI_Request_get_status(handles[i], done, status);
        if (*done) *index = i;
    }
    return code;
}

static int poll_some(int n, const MPI_Request handles[], int *ended, int at[], MPI_Status statuses[]) {
    int code = MPI_SUCCESS, count = 0;
    *ended = MPI_UNDEFINED;
    for (int i = 0; i < n && code == MPI_SUCCESS; i++) {
        if (handles[i] == MPI_REQUEST_NULL) continue;
        int done = false;
        code = PMPI_Request_get_status(handles[i], &done, statuses == MPI_STATUSES_IGNORE ? MPI_STATUS_IGNORE : &statuses[count]);
        if (done) at[count++] = i;
        *ended = count;
    }
    return code;
}

/* Versions of mpi.h differ in how they declare these, if at all. */
#define POLL(function, parameters, arguments, own, statuses)                                       \
    int polled_##function parameters __asm__(#function);                                           \
    int polled_##function parameters {                                                             \
        static struct next next __attribute__((section("sheaf_next"))) = {.name = #function};      \
        __typeof__(own) *native = next.address;                                                    \
        if (!native) return own arguments;                                                         \
        if (!requests) return native arguments;                                                    \
        complete_requests();                                                                       \
        return outcome(native arguments, statuses);                                                \
    }

BOTH_NAMES(POLL, Request_get_status_all, (int n, const MPI_Request handles[], int *done, MPI_Status statuses[]),
           (n, handles, done, statuses), poll_all, ALL_STATUSES)
BOTH_NAMES(POLL, Request_get_status_any, (int n, const MPI_Request handles[], int *index, int *done, MPI_Status *status),
           (n, handles, index, done, status), poll_any, ONE_STATUS)
BOTH_NAMES(POLL, Request_get_status_some, (int n, const MPI_Request handles[], int *ended, int at[], MPI_Status statuses[]),
           (n, handles, ended, at, statuses), poll_some, SOME_STATUSES)

#endif
