/* HDF5, netCDF and PnetCDF also close files whose saves are unfinished. Only their symbols tell those closes from the
 * program's own. So a program that has one of them linked in, and has been stripped, may not write Sheaf's files. */
#include "shim.h"

struct library {
    const char *name;
    /* How the name of its shared form begins. */
    const char *file;
    /* One of its own messages, which stripping leaves, and which no program has a reason to quote. */
    const char *text;
    /* Symbols of which one comes with that message. */
    const char *symbols[2];
};

static const struct library LIBRARIES[] = {
    {"HDF5", "libhdf5", "driver flush request failed", {HDF5_SHUTDOWN_FLAG}},
    {"PnetCDF", "libpnetcdf", "nonblocking put requests still pending", {"ncmpi_close"}},
    /* PnetCDF has a copy of netCDF's messages. */
    {"netCDF", "libnetcdf", "NetCDF: Can't open HDF5 attribute", {"nc_strerror", "ncmpi_strerror"}},
};

static bool hides(void *place, const struct library *library) {
    if (is_in_library(place, library->file) || !is_linked_with(place, library->text)) return false;
    for (size_t i = 0; i < COUNT_OF(library->symbols) && library->symbols[i]; i++)
        if (find_in_object(place, library->symbols[i])) return false;
    return true;
}

/* The name of the library that the program or library at `place` hides, or null. */
static const char *library_hidden_at(void *place) {
    /* The search reads all of an object's constants, which is too slow for every open. */
    static void *_Atomic cleared[32];
    static _Atomic unsigned cleared_count;
    Dl_info object;
    /* This library has the messages too. */
    if (!dladdr(place, &object) || is_same_object(place, LIBRARIES)) return NULL;
    for (size_t i = 0; i < COUNT_OF(cleared); i++)
        if (cleared[i] == object.dli_fbase) return NULL;
    for (size_t i = 0; i < COUNT_OF(LIBRARIES); i++)
        if (hides(place, &LIBRARIES[i])) return LIBRARIES[i].name;
    cleared[cleared_count++ % COUNT_OF(cleared)] = object.dli_fbase;
    return NULL;
}

static bool hides_any(void *place) {
    return library_hidden_at(place);
}

const char *find_hidden_library(void *caller) {
    void *place = find_caller(caller, hides_any);
    return place ? library_hidden_at(place) : NULL;
}
