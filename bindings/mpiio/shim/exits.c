/* HDF5 closes whatever is open when the program exits. This tells such a close, after an error, from the
 * program's own. HDF5 has a flag that is set only while it shuts down. */
#include "shim.h"

#include <stdlib.h>
#include <string.h>

static const char FLAG[] = "H5_libterm_g";

static _Atomic bool is_watching, is_exiting_with_error;

_Atomic bool is_aborting;

/* For a communicator of one rank MPICH calls exit, with a code that may be 0. It returns only if it
 * refuses the call. */
#define ABORT(function, parameters)                                                                \
    int function parameters {                                                                      \
        is_aborting = true;                                                                        \
        int refusal = NEXT(function)(comm, code);                                                  \
        is_aborting = false;                                                                       \
        return refusal;                                                                            \
    }

BOTH_NAMES(ABORT, Abort, (MPI_Comm comm, int code))

static void note_exit(int status, void *unused __attribute__((unused))) {
    is_exiting_with_error = status != 0;
}

int __cxa_atexit(void handler(void *), void *argument, void *library);

/* If only a library has linked this one, the C library comes before it, and none is next. */
static __typeof__(on_exit) *native_on_exit(void) {
    return NEXT(on_exit) ?: on_exit;
}

static __typeof__(__cxa_atexit) *native_cxa_atexit(void) {
    return NEXT(__cxa_atexit) ?: __cxa_atexit;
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

/* A plug-in's HDF5 is found only on the stack. No other library may be opened: if its destructor is
 * the caller, glibc would run its constructors again. */
static const bool *find_flag(void *caller) {
    Dl_info place;
    void *in_hdf5 = find_caller(caller, is_hdf5);
    void *library = in_hdf5 && dladdr(in_hdf5, &place) ? dlopen(place.dli_fname, RTLD_LAZY | RTLD_NOLOAD) : NULL;
    const bool *flag = library ? dlsym(library, FLAG) : NULL;
    if (library) dlclose(library);
    return flag ?: dlsym(RTLD_DEFAULT, FLAG) ?: find_in_program(FLAG);
}

bool is_hdf5_ending_after_error(void *caller) {
    const bool *flag = is_exiting_with_error || is_aborting ? find_flag(caller) : NULL;
    return flag && *flag;
}
