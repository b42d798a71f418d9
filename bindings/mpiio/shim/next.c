/* Finding the functions to which calls are passed on, as soon as this library is loaded.
 *
 * A search during one of the program's calls would free the text that it has had from dlerror. It would also
 * wait for any dlopen, whose constructors may be waiting for that thread. */
#include "shim.h"

/* The linker marks the ends of the section in which NEXT lists them. */
extern struct next __start_sheaf_next[], __stop_sheaf_next[];

void *find_next(struct next *next) {
    return next->address = dlsym(RTLD_NEXT, next->name);
}

__attribute__((constructor)) static void find_all(void) {
    for (struct next *next = __start_sheaf_next; next < __stop_sheaf_next; next++) find_next(next);
    /* The program must not find the error of a search that has failed. */
    dlerror();
}
