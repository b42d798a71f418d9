/* Keeps PnetCDF from destroying a local file as it creates one of Sheaf's.
 *
 * To clobber, it calls truncate or unlink before it opens. For an ordinary path that would destroy
 * the previous version before there is a new one, so the open does it, to the draft. For sheaf:NAME,
 * PnetCDF may step over the prefix, and hit the unrelated local file NAME.
 * Every other call of those functions is passed on. */
#include "shim.h"

#include <errno.h>
#include <link.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

_Thread_local const char *being_created;

/* The string that this thread last asked `access` about. */
static _Thread_local const char *last_asked_about;
static _Thread_local struct {
    enum clobber clobber;
    char *path;
} deferred;

/* The path as PnetCDF may give it to the operating system: what follows its first colon. */
static const char *without_prefix(const char *path) {
    const char *colon = strchr(path, ':');
    return colon ? colon + 1 : path;
}

static bool is_same_file(const char *given, const char *path) {
    return strcmp(given, path) == 0 || strcmp(without_prefix(given), path) == 0;
}

static bool defer(const char *path, enum clobber clobber) {
    free(deferred.path);
    deferred.clobber = clobber;
    return (deferred.path = strdup(path));
}

bool defer_clobber_in_create(const char *path, enum clobber clobber) {
    return being_created && is_same_file(being_created, path) && defer(path, clobber);
}

enum clobber take_deferred_clobber(const char *path) {
    bool is_deferred = deferred.path && is_same_file(path, deferred.path);
    free(deferred.path);
    deferred.path = NULL;
    return is_deferred ? deferred.clobber : NO_CLOBBER;
}

int access(const char *path, int mode) {
    last_asked_about = mode == F_OK ? path : NULL;
    return NEXT(access)(path, mode);
}

/* Whether "sheaf:" lies just before `path` in memory. If that is on another page, which may be
 * unmapped, access() tests whether it can be read: it fails with EFAULT instead of crashing. */
static bool follows_prefix(const char *path) {
    const char *start = (const char *)((uintptr_t)path - PREFIX_LENGTH);
    bool crosses_a_page = (uintptr_t)path % 4096 < PREFIX_LENGTH;
    if (crosses_a_page && access(start, F_OK) != 0 && errno == EFAULT) return false;
    return memcmp(start, SHEAF_PREFIX, PREFIX_LENGTH) == 0;
}

static bool is_constant(const ElfW(Phdr) *segment) {
    return segment->p_type == PT_LOAD && (segment->p_flags & (PF_R | PF_W)) == PF_R;
}

/* Whether a program or library has PnetCDF linked into it. This looks for the name of one of
 * PnetCDF's settings, which is there even if the symbols have been stripped. */
static bool contains_pnetcdf(const struct dl_phdr_info *object) {
    static const char setting[] = "PNETCDF_SAFE_MODE";
    for (int index = 0; index < object->dlpi_phnum; index++) {
        const ElfW(Phdr) *segment = &object->dlpi_phdr[index];
        void *start = (void *)(object->dlpi_addr + segment->p_vaddr);
        if (is_constant(segment) && memmem(start, segment->p_filesz, setting, strlen(setting)))
            return true;
    }
    return false;
}

/* Nonzero if this program or library holds the code at `caller`, and has PnetCDF in it. */
static int is_pnetcdf(struct dl_phdr_info *object, size_t size __attribute__((unused)),
                      void *caller) {
    for (int index = 0; index < object->dlpi_phnum; index++) {
        const ElfW(Phdr) *segment = &object->dlpi_phdr[index];
        uintptr_t offset = (uintptr_t)caller - (object->dlpi_addr + segment->p_vaddr);
        if (is_constant(segment) && offset < segment->p_filesz) return contains_pnetcdf(object);
    }
    return false;
}

/* A statically linked PnetCDF creates a file with access, truncate and MPI_File_open. The first two
 * calls are the only sign of that. If this truncate is one of them, it is skipped, and the open
 * empties the draft instead, so that the previous file survives a crash. */
static bool defer_truncation(const char *path, void *caller) {
    bool was_asked_about = path == last_asked_about;
    last_asked_about = NULL;
    if (!was_asked_about || follows_prefix(path) || !dl_iterate_phdr(is_pnetcdf, caller))
        return false;
    struct route route;
    find_route(path, &route);
    return route.kind != LEFT_TO_MPI && defer(path, TRUNCATE);
}

/* Whether a call that would destroy `path` must not be made. If so, `result` is its result. */
static bool is_spared(const char *path, bool empties, void *caller, int *result) {
    if (!path) return false;
    if (defer_clobber_in_create(path, empties ? TRUNCATE : REMOVE) ||
        (empties && defer_truncation(path, caller))) {
        *result = 0;
        return true;
    }
    /* A statically linked PnetCDF bypasses pnetcdf.c, so the prefix before the path is the only
     * sign that Sheaf's file is meant. That sign can be wrong, since a linker may store one string
     * constant as the end of another. So the call fails and says why, instead of pretending to
     * succeed. */
    if (!follows_prefix(path) || !dl_iterate_phdr(is_pnetcdf, caller)) return false;
    *result = -1;
    if (access(path, F_OK) != 0) return true;
    fprintf(stderr,
            "sheaf: refusing to let PnetCDF clobber the local file %s in place of " SHEAF_PREFIX
            "%s; move that file, or link PnetCDF dynamically\n",
            path, path);
    errno = EPERM;
    return true;
}

#define GUARD(function, parameters, arguments, empties)                                           \
    int guarded_##function parameters __asm__(#function);                                         \
    int guarded_##function parameters {                                                           \
        int result;                                                                               \
        if (is_spared(path, empties, __builtin_return_address(0), &result)) return result;        \
        return NEXT(function) arguments;                                                          \
    }

GUARD(unlink, (const char *path), (path), false)
GUARD(truncate, (const char *path, off_t length), (path, length), length == 0)
GUARD(truncate64, (const char *path, off64_t length), (path, length), length == 0)
