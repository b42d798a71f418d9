/* Keeps PnetCDF from destroying a local file as it creates one of Sheaf's.
 *
 * To clobber, it calls truncate or unlink before it opens. For an ordinary path that would destroy
 * the previous version before there is a new one, so the open does it, to the draft. For sheaf:NAME,
 * PnetCDF may step over the prefix, and hit the unrelated local file NAME.
 * Every other call of those functions is passed on. */
#include "shim.h"

#include <errno.h>
#include <fcntl.h>
#include <link.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

_Thread_local const char *being_created;

/* A PnetCDF that is linked statically bypasses pnetcdf.c. It shows that it is creating a file by
 * three steps in a row: it reads PNETCDF_HINTS, asks whether the path exists, and clobbers that very
 * string. These are what is known after the first step, and after the second. */
static _Thread_local bool has_read_hints;
static _Thread_local MPI_Info marked_hints;
static _Thread_local const char *asked_about;
static _Thread_local bool was_asked_by_access;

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
    has_read_hints = false;
    asked_about = NULL;
    return is_deferred ? deferred.clobber : NO_CLOBBER;
}

/* Whether "sheaf:" lies just before `path` in memory. If that is on another page, which may be
 * unmapped, access() tests whether it can be read: it fails with EFAULT instead of crashing. */
static bool follows_prefix(const char *path) {
    const char *start = (const char *)((uintptr_t)path - PREFIX_LENGTH);
    bool crosses_a_page = (uintptr_t)path % 4096 < PREFIX_LENGTH;
    if (crosses_a_page && NEXT(access)(start, F_OK) != 0 && errno == EFAULT) return false;
    return memcmp(start, SHEAF_PREFIX, PREFIX_LENGTH) == 0;
}

static bool is_constant(const ElfW(Phdr) *segment) {
    return segment->p_type == PT_LOAD && (segment->p_flags & (PF_R | PF_W)) == PF_R;
}

static bool contains_setting(const struct dl_phdr_info *object, const char *setting) {
    for (int index = 0; index < object->dlpi_phnum; index++) {
        const ElfW(Phdr) *segment = &object->dlpi_phdr[index];
        void *start = (void *)(object->dlpi_addr + segment->p_vaddr);
        if (is_constant(segment) && memmem(start, segment->p_filesz, setting, strlen(setting)))
            return true;
    }
    return false;
}

struct search {
    void *caller;
    const char *setting;
};

/* Nonzero if this program or library holds both the caller's code and the setting's name. */
static int holds_both(struct dl_phdr_info *object, size_t size __attribute__((unused)), void *wanted) {
    const struct search *search = wanted;
    for (int index = 0; index < object->dlpi_phnum; index++) {
        const ElfW(Phdr) *segment = &object->dlpi_phdr[index];
        uintptr_t offset = (uintptr_t)search->caller - (object->dlpi_addr + segment->p_vaddr);
        if (is_constant(segment) && offset < segment->p_filesz)
            return contains_setting(object, search->setting);
    }
    return false;
}

bool is_linked_with(void *caller, const char *setting) {
    return dl_iterate_phdr(holds_both, &(struct search){caller, setting});
}

static bool contains_pnetcdf(void *place) {
    return is_linked_with(place, "PNETCDF_SAFE_MODE");
}

static bool ends_search(void *place) {
    return !may_be_profiler(place) || contains_pnetcdf(place);
}

/* Only profilers are passed over: MPI makes such calls too, with PnetCDF further up the stack. */
static bool is_pnetcdf(void *caller) {
    void *place = find_caller(caller, ends_search);
    return place && contains_pnetcdf(place);
}

/* The path as the program gave it to PnetCDF. */
static const char *with_prefix(const char *path) {
    return follows_prefix(path) ? path - PREFIX_LENGTH : path;
}

/* A profiler that is loaded first passes the calls for hints on by their second names. */
#define SET_HINT(function, parameters)                                                             \
    int function parameters {                                                                      \
        if (!key || strcmp(key, MARKING_HINT) != 0) return NEXT(function)(info, key, value);       \
        has_read_hints = pnetcdf_call == NO_CALL;                                                  \
        if (has_read_hints) marked_hints = info;                                                   \
        return MPI_SUCCESS;                                                                        \
    }

BOTH_NAMES(SET_HINT, Info_set, (MPI_Info info, const char *key, const char *value))

bool is_pnetcdf_opening(MPI_Info info) {
    return pnetcdf_call == OPENING || (marked_hints && info == marked_hints);
}

bool is_in_pnetcdf_open(void) {
    return is_pnetcdf_opening(marked_hints);
}

/* PnetCDF frees its hints as its call ends. If that has failed, the steps that follow are the
 * program's own. */
static void note_freed(MPI_Info info) {
    if (marked_hints && info == marked_hints) {
        marked_hints = 0;
        take_deferred_clobber("");
    }
    forget_hints(info);
    if (info == hints_of_aborted) just_aborted = 0;
}

int MPI_Info_free(MPI_Info *info) {
    if (info) note_freed(*info);
    just_aborted = 0;
    return NEXT(MPI_Info_free)(info);
}

/* A profiler may free hints of its own between an abort's close and its deletion. So here only the
 * file's own hints end the abort. */
int PMPI_Info_free(MPI_Info *info) {
    if (info) note_freed(*info);
    return NATIVE(Info_free)(info);
}

/* A static ncmpi_open first reads the format from the local file. Its open can be told from the
 * program's own by a mode that means nothing without O_CREAT. */
enum { MODE_OF_FORMAT_QUERY = 0400 };

/* After it has closed a file without variables, PnetCDF opens the path by itself, with this mode, to cut it to the
 * header's length. It would cut a signpost, a committed version, or the local namesake of sheaf:NAME. */
enum { MODE_OF_CUT = 0666 };

static bool is_cut_after_close(const char *path, int flags, int mode, void *caller) {
    static struct function closing = {.name = "ncmpi_close"};
    bool is_closing = pnetcdf_call == CLOSING;
    if (flags != O_RDWR || !path || !has_matched || !(is_closing || mode == MODE_OF_CUT)) return false;
    /* MPI may open a file as late as its close. */
    if (!(is_closing || is_within(&closing)) || !is_pnetcdf(caller)) return false;
    struct route route;
    route_alone(with_prefix(path), &route);
    return route.kind != LEFT_TO_MPI;
}

/* See open_draft in paths.c. */
static int or_nothing(int descriptor, const char *path, int flags) {
    /* One rank creates the file, and tells the others why it cannot. ROMIO tries other modes if it is
     * denied one. */
    if (descriptor >= 0 || flags & O_CREAT || errno == EACCES || errno == EINVAL) return descriptor;
    if (!being_opened || !path || strcmp(path, being_opened) != 0) return descriptor;
    has_opened_nothing = true;
    return NEXT(open)("/dev/null", flags & O_ACCMODE);
}

/* MPI opens a draft by its name, and ROMIO may do so long after MPI_File_open. A link in its place is
 * never Sheaf's, and could lead the job's writes into one of its user's private files. */
static int flags_for(const char *path, int flags) {
    if (!(flags & (O_WRONLY | O_RDWR | O_CREAT | O_TRUNC))) return 0;
    static const char folder[] = "sheaf-incomplete";
    size_t length = sizeof folder - 1;
    const char *end = path ? strrchr(path, '/') : NULL;
    if (!end || (size_t)(end - path) < length) return 0;
    const char *start = end - length;
    bool is_among_drafts = memcmp(start, folder, length) == 0 && (start == path || start[-1] == '/');
    return is_among_drafts ? O_NOFOLLOW : 0;
}

#define OPEN(function)                                                                             \
    int asked_##function(const char *path, int flags, ...) __asm__(#function);                     \
    int asked_##function(const char *path, int flags, ...) {                                       \
        va_list rest;                                                                              \
        va_start(rest, flags);                                                                     \
        int mode = va_arg(rest, int), descriptor;                                                  \
        va_end(rest);                                                                              \
        bool is_query = flags == O_RDONLY && mode == MODE_OF_FORMAT_QUERY && path &&               \
                        is_pnetcdf(__builtin_return_address(0));                                   \
        if (is_query && open_for_format(with_prefix(path), &descriptor)) return descriptor;        \
        /* PnetCDF ignores this error. */                                                          \
        if (is_cut_after_close(path, flags, mode, __builtin_return_address(0)))                    \
            return errno = EACCES, -1;                                                             \
        descriptor = open_before_creating(AT_FDCWD, path, flags, __builtin_return_address(0));    \
        if (descriptor >= 0) return descriptor;                                                    \
        descriptor = NEXT(function)(path, flags | flags_for(path, flags), mode);                   \
        descriptor = follow_plain_open(descriptor, AT_FDCWD, path, flags, __builtin_return_address(0)); \
        return or_nothing(descriptor, path, flags);                                                \
    }

OPEN(open)
OPEN(open64)

/* Whether this is a static PnetCDF's question about a file that is stored, or is still a draft. If
 * so, `result` is the answer. */
static bool is_answered_by_sheaf(const char *path, void *caller, int *result) {
    asked_about = NULL;
    if (!has_read_hints || !path || !is_pnetcdf(caller)) return false;
    /* This library's own questions are not PnetCDF's. */
    has_read_hints = false;
    struct route route;
    find_route(with_prefix(path), &route);
    if (route.kind == STORED) {
        MPI_File handle;
        int class = open_to_look(with_prefix(path), &handle);
        if (class == MPI_SUCCESS) PMPI_File_close(&handle);
        /* A file that cannot be opened may still exist, and must not be written over by mistake. */
        *result = class == MPI_ERR_NO_SUCH_FILE ? -1 : 0;
        errno = ENOENT;
    }
    char draft[4096];
    bool is_open = route.kind == ORDINARY && path_of_draft(path, job_name(MPI_COMM_SELF), draft);
    if (is_open) *result = 0;
    has_read_hints = true;
    was_asked_by_access = false;
    asked_about = route.kind == LEFT_TO_MPI ? NULL : path;
    return route.kind == STORED || is_open;
}

int access(const char *path, int mode) {
    int result;
    bool is_answered = is_answered_by_sheaf(path, __builtin_return_address(0), &result);
    was_asked_by_access = true;
    if (is_answered) return result;
    return follow_access(NEXT(access)(path, mode), AT_FDCWD, path, mode, __builtin_return_address(0));
}

#define ASK(function, Status)                                                                      \
    int asked_##function(const char *path, Status *status) __asm__(#function);                     \
    int asked_##function(const char *path, Status *status) {                                       \
        int result;                                                                                \
        if (!is_answered_by_sheaf(path, __builtin_return_address(0), &result))                     \
            return LOOK(function, AT_FDCWD, st_, (path, status));                                  \
        *status = (Status){.st_mode = S_IFREG};                                                    \
        return result;                                                                             \
    }

ASK(lstat, struct stat)
ASK(lstat64, struct stat64)

/* Whether a call that would destroy `path` must not be made. If so, `result` is its result. */
static bool is_spared(const char *path, enum clobber clobber, void *caller, int *result) {
    /* No PnetCDF follows access with unlink, but a program whose ncmpi_create has failed well may. */
    bool was_asked_about = path == asked_about && !(was_asked_by_access && clobber == REMOVE);
    asked_about = NULL;
    if (!path) return false;
    *result = 0;
    if (clobber != NO_CLOBBER && defer_clobber_in_create(path, clobber)) return true;
    if (clobber != NO_CLOBBER && was_asked_about) return defer(path, clobber);

    /* This may be a static PnetCDF's ncmpi_delete. The prefix before the path is the only sign of
     * that, and can be wrong, since a linker may store one string constant as the end of another.
     * So the call fails and says why, instead of pretending to succeed. */
    if (!follows_prefix(path) || !is_pnetcdf(caller)) return false;
    *result = -1;
    if (NEXT(access)(path, F_OK) != 0) return true;
    fprintf(stderr,
            "sheaf: refusing to let PnetCDF destroy the local file %s in place of " SHEAF_PREFIX
            "%s; move that file, or link PnetCDF dynamically\n",
            path, path);
    errno = EPERM;
    return true;
}

#define GUARD(function, parameters, arguments, clobber)                                           \
    int guarded_##function parameters __asm__(#function);                                         \
    int guarded_##function parameters {                                                           \
        int result;                                                                               \
        if (is_spared(path, clobber, __builtin_return_address(0), &result)) return result;        \
        result = NEXT(function) arguments;                                                        \
        if (result == 0 && (clobber) == REMOVE) note_removal(AT_FDCWD, path);                     \
        return result;                                                                            \
    }

GUARD(unlink, (const char *path), (path), REMOVE)
GUARD(truncate, (const char *path, off_t length), (path, length), length ? NO_CLOBBER : TRUNCATE)
GUARD(truncate64, (const char *path, off64_t length), (path, length), length ? NO_CLOBBER : TRUNCATE)
