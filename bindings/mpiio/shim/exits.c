/* Whether the program is ending, and how. HDF5 then closes whatever is open: see hdf5_closes.c. */
#include "shim.h"

#include <signal.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static _Atomic bool is_watching, is_finalizing, is_exiting, is_exiting_with_error, has_noted_failure;

_Atomic bool is_aborting;

static void note_failure(int status, void *unused __attribute__((unused))) {
    /* A child that was forked has this handler too. */
    if (status == 0 || getpid() != rank_process) return;
    has_noted_failure = true;
    ending_with_error();
}

/* Fortran's `stop` exits with 0 and does not finalize. This comes after the handlers, any of which may still do that. */
__attribute__((destructor)) static void note_exit_without_finalizing(void) {
    if (!is_finalizing && !has_noted_failure) note_failure(EXIT_FAILURE, NULL);
}

/* MPI ends a rank by itself if the launcher or another rank has been killed. */
static bool is_within_mpi(void *caller) {
    static const char *const libraries[] = {"libmpi", "libopen-", "libpmi", "mca_"};
    for (size_t i = 0; i < sizeof libraries / sizeof *libraries; i++)
        if (is_in_library(caller, libraries[i])) return true;
    return false;
}

static int leaving_status;

static _Noreturn void leave(int signal __attribute__((unused))) {
    for (;;) syscall(SYS_exit_group, leaving_status);
}

/* A little over ERROR_EXIT, for which ending_with_error waits. */
enum { LONGEST_LEAVING_SECONDS = 65 };

/* A signal's handler may have interrupted malloc, and the process must still end. */
static void leave_in_time(int status) {
    leaving_status = status;
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = leave}, NULL);
    sigset_t alarms;
    sigemptyset(&alarms);
    sigaddset(&alarms, SIGALRM);
    pthread_sigmask(SIG_UNBLOCK, &alarms, NULL);
    alarm(LONGEST_LEAVING_SECONDS);
}

/* Follows a call that runs no exit handler, such as Python's os._exit. Only MPI's own is like a kill. A signal's
 * handler may have closed a file in the middle of a save, as an exception does. */
static void note_sudden_exit(int status, void *caller) {
    /* A child of vfork comes here too, and shares this memory. */
    if (getpid() != rank_process || has_noted_failure || (status == 0 && is_finalizing)) return;
    leave_in_time(status);
    if (!is_own_call(caller) && !is_within_mpi(caller)) note_failure(EXIT_FAILURE, NULL);
}

#define SUDDEN_EXIT(function)                                                                      \
    void function(int status) {                                                                    \
        note_sudden_exit(status, __builtin_return_address(0));                                     \
        (NEXT(function) ?: function)(status);                                                      \
        __builtin_unreachable();                                                                   \
    }

SUDDEN_EXIT(_exit)
SUDDEN_EXIT(_Exit)
SUDDEN_EXIT(quick_exit)

/* For a communicator of one rank MPICH calls exit, with a code that may be 0. It returns only if it
 * refuses the call. */
#define ABORT(function, parameters)                                                                \
    int function parameters {                                                                      \
        is_aborting = true;                                                                        \
        await_reason();                                                                            \
        note_failure(EXIT_FAILURE, NULL);                                                          \
        int refusal = NEXT(function)(comm, code);                                                  \
        is_aborting = false;                                                                       \
        return refusal;                                                                            \
    }

BOTH_NAMES(ABORT, Abort, (MPI_Comm comm, int code))

#define FINALIZE(function, parameters)                                                             \
    int function parameters {                                                                      \
        is_finalizing = true;                                                                      \
        int class = NEXT(function)();                                                              \
        ending_meet();                                                                             \
        return class;                                                                              \
    }

BOTH_NAMES(FINALIZE, Finalize, (void))

static void note_exit(int status, void *unused __attribute__((unused))) {
    is_exiting_with_error = status != 0;
    is_exiting = true;
}

int __cxa_atexit(void handler(void *), void *argument, void *library);

/* If only a library has linked this one, the C library comes before it, and none is next. */
static __typeof__(on_exit) *native_on_exit(void) {
    return NEXT(on_exit) ?: on_exit;
}

static __typeof__(__cxa_atexit) *native_cxa_atexit(void) {
    return NEXT(__cxa_atexit) ?: __cxa_atexit;
}

void watch_for_error_exit(void) {
    native_on_exit()(note_failure, NULL);
}

/* Exit handlers run in reverse order, and HDF5 may have registered its own since the last call. */
void watch_for_exit(void) {
    is_watching = true;
    native_on_exit()(note_exit, NULL);
}

/* A handler that the program registers later may call H5close, so note_exit must stay the last. */
static int after_registration(int result) {
    if (is_watching) watch_for_exit();
    return result;
}

int on_exit(void handler(int, void *), void *argument) {
    return after_registration(native_on_exit()(handler, argument));
}

/* This is what atexit calls, and C++ for a static object. */
int __cxa_atexit(void handler(void *), void *argument, void *library) {
    return after_registration(native_cxa_atexit()(handler, argument, library));
}

enum program_end program_end(void) {
    static struct function exiting = {.name = "exit", .is_looked_up = true};
    if (is_aborting || is_exiting_with_error) return FAILING;
    /* The destructors of thread-local objects run before any handler is told the status. */
    if (!is_exiting && is_within(&exiting)) return FAILING;
    return is_finalizing || is_exiting ? ENDING : GOING_ON;
}
