/* Error classes, their messages, and error handlers. */
#include "shim.h"

#include <errno.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

int mpi_class(int outcome) {
    /* In the order of src/error.rs. */
    static const int classes[] = {
        MPI_SUCCESS,          MPI_ERR_ARG,         MPI_ERR_COUNT,
        MPI_ERR_TYPE,         MPI_ERR_AMODE,       MPI_ERR_BAD_FILE,
        MPI_ERR_NO_SUCH_FILE, MPI_ERR_FILE_EXISTS, MPI_ERR_FILE_IN_USE,
        MPI_ERR_ACCESS,       MPI_ERR_READ_ONLY,   MPI_ERR_NO_SPACE,
        MPI_ERR_IO,           MPI_ERR_UNSUPPORTED_DATAREP,
        MPI_ERR_INTERN,       MPI_ERR_UNSUPPORTED_OPERATION,
        MPI_ERR_NO_MEM,
    };
    return classes[outcome];
}

/* An error's code is just its class, and carries no message. So each thread keeps the reason for
 * its last error, and MPI_Error_string appends that. */

static _Thread_local struct {
    int class;
    char reason[MPI_MAX_ERROR_STRING];
    struct timespec time;
} last_error;

void shim_note_reason(int outcome, const char *text, size_t length) {
    last_error.class = mpi_class(outcome);
    snprintf(last_error.reason, sizeof last_error.reason, "%.*s", (int)length, length ? text : "");
    clock_gettime(CLOCK_MONOTONIC, &last_error.time);
}

/* Only one rank knows and prints why a collective call has failed. As a rule it then ends the job itself. */
static void await_anothers_reason(void) {
    enum { PATIENCE_SECONDS = 3 };
    bool explains_itself = last_error.class == MPI_ERR_NO_SUCH_FILE || last_error.class == MPI_ERR_FILE_EXISTS;
    if (last_error.class == MPI_SUCCESS || explains_itself || *last_error.reason) return;
    struct timespec end = last_error.time;
    end.tv_sec += PATIENCE_SECONDS;
    while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &end, NULL) == EINTR) continue;
}

static bool has_unread_bytes(int descriptor) {
    struct stat status;
    int bytes;
    if (fstat(descriptor, &status) != 0 || !S_ISFIFO(status.st_mode)) return false;
    return ioctl(descriptor, FIONREAD, &bytes) == 0 && bytes > 0;
}

/* MPICH's launcher exits as soon as it hears of an abort, and drops the output that it has yet to read. */
static void await_launcher(void) {
    /* A pipe that nobody reads must not keep the job alive. */
    enum { PATIENCE_MILLISECONDS = 5000, PAUSE_MILLISECONDS = 5 };
    for (int waited = 0; waited < PATIENCE_MILLISECONDS; waited += PAUSE_MILLISECONDS) {
        if (!has_unread_bytes(STDERR_FILENO) && !has_unread_bytes(STDOUT_FILENO)) return;
        usleep(PAUSE_MILLISECONDS * 1000);
    }
}

void await_reason(void) {
    await_anothers_reason();
    await_launcher();
}

static int add_reason(int result, int code, char *text, int *length) {
    if (result != MPI_SUCCESS || code != last_error.class || !*last_error.reason) return result;
    /* A profiler may have passed the call through this library already. */
    static const char lead[] = "; Sheaf's last such error: ";
    if (strstr(text, lead)) return result;
    strncat(text, lead, MPI_MAX_ERROR_STRING - 1 - strlen(text));
    strncat(text, last_error.reason, MPI_MAX_ERROR_STRING - 1 - strlen(text));
    *length = strlen(text);
    return result;
}

#define WITH_REASON(function, unused)                                                              \
    int function(int code, char *text, int *length) {                                              \
        return add_reason(NEXT(function)(code, text, length), code, text, length);                 \
    }

BOTH_NAMES(WITH_REASON, Error_string, )

/* In MPICH, a call returns the code as its error handler has changed it. */
#ifdef MPICH
enum { HANDLER_CHANGES_CODE = true };
#else
enum { HANDLER_CHANGES_CODE = false };
#endif

/* The code that this thread's last error handler was given, as that has left it. */
static _Thread_local int handled_code;

static bool has_handler(MPI_File handle, MPI_Errhandler wanted) {
    MPI_Errhandler handler;
    if (PMPI_File_get_errhandler(handle, &handler) != MPI_SUCCESS) return false;
    bool is_wanted = handler == wanted;
    PMPI_Errhandler_free(&handler);
    return is_wanted;
}

int conclude(MPI_File handle, int class) {
    if (class == MPI_SUCCESS || handle == MPI_FILE_NULL) return class;
#ifdef MPIR_ERRORS_THROW_EXCEPTIONS
    /* MPICH's C++ bindings throw the result. A call of this handler would end the job. */
    if (has_handler(handle, MPIR_ERRORS_THROW_EXCEPTIONS)) return class;
#endif
    if (has_handler(handle, MPI_ERRORS_ARE_FATAL)) await_reason();
    handled_code = class;
    PMPI_File_call_errhandler(handle, class);
    return HANDLER_CHANGES_CODE ? handled_code : class;
}

/* Makes an empty file, and gives its descriptor. TMPDIR often names a folder that this node lacks. */
static int make_temporary(char path[4096]) {
    const char *folders[] = {getenv("TMPDIR"), "/tmp", "/dev/shm"};
    int descriptor = -1;
    for (size_t i = 0; i < sizeof folders / sizeof *folders && descriptor < 0; i++) {
        /* ROMIO takes what stands before a colon for the name of a driver. */
        if (!folders[i] || !*folders[i] || strchr(folders[i], ':')) continue;
        snprintf(path, 4096, "%s/sheaf-XXXXXX", folders[i]);
        descriptor = mkstemp(path);
    }
    return descriptor;
}

MPI_File open_stand_in(void) {
    char path[4096];
    MPI_File handle = MPI_FILE_NULL;
    int descriptor = make_temporary(path);
    if (descriptor < 0) {
        fprintf(stderr, "sheaf: cannot make %s: %m; see TMPDIR\n", path);
        return handle;
    }
    close(descriptor);
    NATIVE_FILE(open, (MPI_COMM_SELF, path, MPI_MODE_RDONLY, MPI_INFO_NULL, &handle));
#ifdef MPICH
    /* MPICH 4.0 takes no reference to the error handler that a file inherits, yet drops one at the
     * close. Getting the handler takes the missing reference. */
    MPI_Errhandler referenced;
    if (handle != MPI_FILE_NULL) PMPI_File_get_errhandler(handle, &referenced);
#endif
    unlink(path);
    return handle;
}

/* The program's first few handler functions, and the handler that was last made of each. */
enum { RELAYS = 8 };
static MPI_File_errhandler_function *_Atomic handlers[RELAYS];
static _Atomic MPI_Errhandler made_of[RELAYS];

/* MPI can call a handler only for an open file. A program that has one may check no result, and must
 * not go on as if its file were saved. */
static int fail_without_stand_in(MPI_Errhandler handler, int class) {
    if (handler == MPI_ERRORS_RETURN) return class;
    for (int i = 0; i < RELAYS; i++) {
        if (made_of[i] != handler) continue;
        int changed = class;
        handlers[i](&(MPI_File){MPI_FILE_NULL}, &changed);
        return HANDLER_CHANGES_CODE ? changed : class;
    }
    if (handler == MPI_ERRORS_ARE_FATAL) await_reason();
    /* MPI calls the default handler for a deletion that fails, though with a code of its own. */
    MPI_Errhandler usual;
    PMPI_File_get_errhandler(MPI_FILE_NULL, &usual);
    PMPI_File_set_errhandler(MPI_FILE_NULL, handler);
    NATIVE_FILE(delete, ("ufs:/dev/null/sheaf", MPI_INFO_NULL));
    PMPI_File_set_errhandler(MPI_FILE_NULL, usual);
    PMPI_Errhandler_free(&usual);
    return class;
}

_Thread_local MPI_File being_concluded;

int conclude_and_close(MPI_File stand_in, int class) {
    if (stand_in != MPI_FILE_NULL) {
        MPI_File outer = being_concluded;
        being_concluded = stand_in;
        class = conclude(stand_in, class);
        being_concluded = outer;
        NATIVE_FILE(close, (&stand_in));
        return class;
    }
    MPI_Errhandler handler;
    PMPI_File_get_errhandler(MPI_FILE_NULL, &handler);
    class = fail_without_stand_in(handler, class);
    PMPI_Errhandler_free(&handler);
    return class;
}

int fail_without_file(int class) {
    return conclude_and_close(open_stand_in(), class);
}

int fail_with_handler(MPI_Errhandler handler, int class) {
    if (handler == MPI_ERRORS_RETURN) return class;
    MPI_File stand_in = open_stand_in();
    if (stand_in == MPI_FILE_NULL) return fail_without_stand_in(handler, class);
    PMPI_File_set_errhandler(stand_in, handler);
    return conclude_and_close(stand_in, class);
}

/* The program's first few handlers are called through relays. MPI_File_call_errhandler does not give
 * back the code that a handler has changed. And a handler may throw or jump, which must not happen
 * in the middle of one of this library's calls. */

static _Thread_local struct deferral deferral;

struct deferral defer_handler(void *frame) {
    /* MPI and this library make calls within calls. But a handler without a relay may have jumped out of the last. */
    struct deferral outer = deferral.frame > frame ? deferral : (struct deferral){0};
    deferral = (struct deferral){.frame = frame};
    return outer;
}

int end_deferral(struct deferral outer, int code, bool has_file) {
    struct deferral ended = deferral;
    int changed = code;
    if (ended.handler && code != MPI_SUCCESS) {
        deferral = (struct deferral){0};
        if (!has_file) ended.file = MPI_FILE_NULL;
        ended.handler(&ended.file, &changed);
    }
    deferral = outer;
    return HANDLER_CHANGES_CODE ? changed : code;
}

int call_handler_now(int code) {
    return end_deferral((struct deferral){.frame = deferral.frame}, code, true);
}

void forget_noted_error(void) {
    deferral.code = MPI_SUCCESS;
}

int or_noted_error(int code) {
    return code == MPI_SUCCESS && HANDLER_CHANGES_CODE ? deferral.code : code;
}

static void relay(int index, MPI_File *handle, int *code) {
    if (deferral.frame) deferral.code = *code;
    if (deferral.frame && handle) memcpy(&deferral.file, handle, sizeof deferral.file);
    if (deferral.frame) deferral.handler = handlers[index];
    else handlers[index](handle, code);
    handled_code = *code;
}

#define RELAY(index)                                                                               \
    static void relay_##index(MPI_File *handle, int *code, ...) {                                  \
        relay(index, handle, code);                                                                \
    }

RELAY(0) RELAY(1) RELAY(2) RELAY(3) RELAY(4) RELAY(5) RELAY(6) RELAY(7)

/* Makes a handler of the function with this index, which is RELAYS if it has no relay. */
static int make_handler(MPI_File_errhandler_function *function, int index, MPI_Errhandler *handler) {
    int code = NATIVE(File_create_errhandler)(function, handler);
    for (int i = 0; code == MPI_SUCCESS && i < RELAYS; i++) {
        if (i == index) made_of[i] = *handler;
        /* MPI gives a handler the value of one that has been freed. */
        else if (made_of[i] == *handler) made_of[i] = MPI_ERRHANDLER_NULL;
    }
    return code;
}

EXPORT(File_create_errhandler, (MPI_File_errhandler_function *function, MPI_Errhandler *handler)) {
    static MPI_File_errhandler_function *const relays[RELAYS] = {
        relay_0, relay_1, relay_2, relay_3, relay_4, relay_5, relay_6, relay_7};
    /* MPICH's C++ bindings give a handler an object in place of the handle, and then drop the error. */
    void *caller = __builtin_return_address(0);
    bool takes_an_object = is_in_library(caller, "libmpicxx") || is_in_library(caller, "libmpichcxx");
    for (int i = 0; function && !takes_an_object && i < RELAYS; i++) {
        MPI_File_errhandler_function *found = NULL;
        if (atomic_compare_exchange_strong(&handlers[i], &found, function) || found == function)
            return make_handler(relays[i], i, handler);
    }
    return make_handler(function, RELAYS, handler);
}
