/* The places in which PnetCDF goes round MPI-IO, and uses the local file system instead. */
#include "shim.h"

#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

/* From pnetcdf.h, which need not be installed. */
enum { NC_NOERR = 0, NC_EFILE = -204, NC_ENOENT = -220, NC_EPENDING = -236, NC_GET_REQ_ALL = -2, NC_NOCLOBBER = 4 };
enum { NC_FORMAT_UNKNOWN = -1, NC_FORMAT_NETCDF4 = 3 };

/* Finds PnetCDF's own function. If PnetCDF was loaded by a plug-in, RTLD_NEXT does not find it, so
 * it is then looked up among the caller's libraries. */
static void *in_pnetcdf(const char *name, void *caller) {
    void *function = dlsym(RTLD_NEXT, name), *scope;
    Dl_info place;
    if (!function && dladdr(caller, &place) &&
        (scope = dlopen(place.dli_fname, RTLD_LAZY | RTLD_NOLOAD))) {
        function = dlsym(scope, name);
        dlclose(scope);
    }
    return function;
}

_Thread_local enum creation next_creation;
_Thread_local enum pnetcdf_call pnetcdf_call;
_Thread_local bool is_pnetcdf_dropping_requests;

/* From version 1.15 on, PnetCDF writes through a driver of its own unless it has this hint. The
 * variable also reaches a PnetCDF that is linked statically, and its last value for a hint wins.
 * It is set whatever the other settings say, because ranks with different drivers would hang.
 *
 * With aggregators of its own, PnetCDF opens the file on only those ranks. Each other rank's handle is then
 * a separate open, whose close would commit a part of the save, and which no refusal of the create reaches. */
__attribute__((constructor)) static void choose_mpi_driver(void) {
    static const char hint[] = MARKING_HINT "=1;nc_driver=mpiio;nc_num_aggrs_per_node=0";
    const char *given = getenv("PNETCDF_HINTS") ?: "";
    size_t length = strlen(given);
    if (length >= strlen(hint) && strcmp(given + length - strlen(hint), hint) == 0) return;
    char *hints;
    if (asprintf(&hints, "%s%s%s", given, length ? ";" : "", hint) < 0) return;
    setenv("PNETCDF_HINTS", hints, true);
    free(hints);
}

/* For a stored file, NC_NOCLOBBER and NC_CLOBBER are carried out when Sheaf opens its draft. PnetCDF
 * itself is always told to clobber, so that it does not fail on finding a local file. For any file of
 * Sheaf's, local_files.c keeps it from destroying what is at the path. */
int ncmpi_create(MPI_Comm comm, const char *path, int mode, MPI_Info info, int *id) {
    __typeof__(ncmpi_create) *create = in_pnetcdf(__func__, __builtin_return_address(0));
    if (!create) return NC_EFILE;
    /* The program may have set its own hints since this library was loaded. */
    choose_mpi_driver();
    struct route route = route_together(comm, path);
    if (route.kind == LEFT_TO_MPI) return create(comm, path, mode, info, id);
    if (route.kind == REFUSED) return NC_EFILE;
    next_creation = mode & NC_NOCLOBBER ? NEW : EMPTIED;
    if (route.kind == STORED) mode &= ~NC_NOCLOBBER;
    being_created = path;
    pnetcdf_call = OPENING;
    int status = create(comm, path, mode, info, id);
    pnetcdf_call = NO_CALL;
    being_created = NULL;
    next_creation = AS_THE_MODE_SAYS;
    /* If PnetCDF has failed before its open, a later open must not clobber. */
    take_deferred_clobber(path);
    return status;
}

int ncmpi_open(MPI_Comm comm, const char *path, int mode, MPI_Info info, int *id) {
    __typeof__(ncmpi_open) *open = in_pnetcdf(__func__, __builtin_return_address(0));
    if (!open) return NC_EFILE;
    choose_mpi_driver();
    pnetcdf_call = OPENING;
    int status = open(comm, path, mode, info, id);
    pnetcdf_call = NO_CALL;
    return status;
}

/* PnetCDF 1.15 removes the local file itself. */
int ncmpi_delete(const char *path, MPI_Info info) {
    if (route_together(MPI_COMM_SELF, path).kind != STORED) {
        __typeof__(ncmpi_delete) *delete = in_pnetcdf(__func__, __builtin_return_address(0));
        return delete ? delete(path, info) : NC_EFILE;
    }
    int class = PMPI_File_delete(path, info);
    return class == MPI_SUCCESS ? NC_NOERR : class == MPI_ERR_NO_SUCH_FILE ? NC_ENOENT : NC_EFILE;
}

/* With NC_SHARE PnetCDF also syncs by itself: see library_syncs.c. */
int ncmpi_sync(int id) {
    __typeof__(ncmpi_sync) *sync = in_pnetcdf(__func__, __builtin_return_address(0));
    if (!sync) return NC_EFILE;
    pnetcdf_call = SYNCING;
    int status = sync(id);
    pnetcdf_call = NO_CALL;
    return status;
}

typedef int request_counter(int id, int *count);
typedef int request_canceller(int id, int count, int *requests, int *statuses);

/* Whether a file that has requests pending still has some once its reads are cancelled. It lacks nothing for those. */
static bool has_pending_writes(int id, request_counter *count_requests, request_canceller *cancel) {
    int writes = 0;
    cancel(id, NC_GET_REQ_ALL, NULL, NULL);
    return count_requests(id, &writes) != NC_NOERR || writes > 0;
}

/* After independent calls each rank has a second handle. All are to be committed at one stroke. */
static int close_by(const char *name, int id, void *caller, int *pending) {
    int (*close)(int id) = in_pnetcdf(name, caller);
    if (!close) return NC_EFILE;
    request_counter *count_requests = in_pnetcdf("ncmpi_inq_nreqs", caller);
    request_canceller *cancel = in_pnetcdf("ncmpi_cancel", caller);
    if (count_requests && cancel && count_requests(id, pending) == NC_NOERR && *pending > 0)
        is_pnetcdf_dropping_requests = has_pending_writes(id, count_requests, cancel);
    pnetcdf_call = CLOSING;
    int status = close(id);
    is_pnetcdf_dropping_requests = false;
    pnetcdf_call = NO_CALL;
    /* Whether or not PnetCDF has freed any hints, the next deletion is the program's. */
    just_aborted = 0;
    return status;
}

int ncmpi_close(int id) {
    int pending = 0, status = close_by(__func__, id, __builtin_return_address(0), &pending);
    return status == NC_NOERR && pending > 0 ? NC_EPENDING : status;
}

static _Thread_local bool is_in_shared_abort;

int ncmpi_abort(int id) {
    is_in_shared_abort = true;
    int status = close_by(__func__, id, __builtin_return_address(0), &(int){0});
    is_in_shared_abort = false;
    return status;
}

static bool is_in_pnetcdf_abort(void) {
    static struct function aborting = {.name = "ncmpi_abort"};
    if (pnetcdf_call == CLOSING) return is_in_shared_abort;
    return is_within(&aborting);
}

/* A static ncmpi_abort cannot be taken over, and drops pending writes without a word. PnetCDF still lists the file while
 * it closes MPI's handle, so it is asked then. If the linker has left out the means for that, any abort may drop some. */
static bool may_static_abort_drop_writes(const struct file *file) {
    int (*list_files)(int *count, int *ids) = find_in_object(file->opener, "ncmpi_inq_files_opened");
    int (*get_path)(int id, int *length, char *path) = find_in_object(file->opener, "ncmpi_inq_path");
    request_counter *count_requests = find_in_object(file->opener, "ncmpi_inq_nreqs");
    request_canceller *cancel = find_in_object(file->opener, "ncmpi_cancel");
    int count = 0;
    if (!list_files || !get_path || !count_requests || !cancel || list_files(&count, NULL) != NC_NOERR) return true;

    int *ids = allocate((count + 1) * sizeof *ids), namesakes = 0, id = -1, pending = 0;
    list_files(&count, ids);
    for (int i = 0; i < count; i++) {
        char path[PATH_MAX];
        int length;
        if (get_path(ids[i], &length, NULL) != NC_NOERR || length >= PATH_MAX) continue;
        if (get_path(ids[i], NULL, path) != NC_NOERR || tally_of(path) != file->tally) continue;
        namesakes++;
        id = ids[i];
    }
    free(ids);
    /* Another open of the same path must keep its reads. */
    if (namesakes != 1 || count_requests(id, &pending) != NC_NOERR) return true;
    return pending > 0 && has_pending_writes(id, count_requests, cancel);
}

void look_for_static_abort(const struct file *file) {
    bool may_lose_writes = file->is_main_handle && !(file->mode & MPI_MODE_RDONLY) && !file->is_created_by_pnetcdf;
    if (may_lose_writes && pnetcdf_call != CLOSING && is_in_pnetcdf_abort())
        is_pnetcdf_dropping_requests = may_static_abort_drop_writes(file);
}

void forget_dropped_writes(const struct file *closed) {
    bool is_main_handle_next = closed && closed->is_for_independent_mode && !closed->is_main_handle;
    if (pnetcdf_call != CLOSING && !is_main_handle_next) is_pnetcdf_dropping_requests = false;
}

bool may_move_variables(const struct file *file) {
    return file->is_main_handle && !(file->mode & MPI_MODE_RDONLY);
}

_Thread_local uint64_t just_aborted;
_Thread_local MPI_Info hints_of_aborted;

/* To abort a new file in define mode PnetCDF closes it, and then deletes its name, which would take all
 * earlier saves too. However PnetCDF is linked, that close shows by the lack of a header. So does an
 * ncmpi_close that has refused the file's definitions. */
enum abort judge_pnetcdf_abort(struct file *file) {
    if (!file->is_created_by_pnetcdf) return NO_ABORT;
    enum { HAS_HEADER, IS_ABORTING, COUNT };
    int any[COUNT] = {[HAS_HEADER] = !file->is_main_handle || file->has_tried_to_write,
                      [IS_ABORTING] = file->is_main_handle && is_in_pnetcdf_abort()};
    begin_collective(file);
    PMPI_Allreduce(MPI_IN_PLACE, any, COUNT, MPI_INT, MPI_LOR, file->comm);
    end_collective(file);
    return !any[HAS_HEADER] ? EARLY_ABORT : any[IS_ABORTING] ? LATE_ABORT : NO_ABORT;
}

/* A classic file starts with "CDF" and the number of its format. A netCDF-4 file has HDF5's
 * signature at byte 0, 512, 1024, or a higher power of two. */
static int read_format(MPI_File handle, int *format) {
    char found[8];
    MPI_Status status;
    *format = NC_FORMAT_UNKNOWN;
    for (MPI_Offset at = 0; *format == NC_FORMAT_UNKNOWN; at = at ? 2 * at : 512) {
        int length, class = PMPI_File_read_at(handle, at, found, sizeof found, MPI_BYTE, &status);
        if (class != MPI_SUCCESS) return NC_EFILE;
        PMPI_Get_count(&status, MPI_BYTE, &length);
        if (length < (int)sizeof found) break;
        if (at == 0 && memcmp(found, "CDF", 3) == 0 && memchr("\1\2\5", found[3], 3))
            *format = found[3];
        if (memcmp(found, HDF5_SIGNATURE, sizeof found) == 0) *format = NC_FORMAT_NETCDF4;
    }
    return NC_NOERR;
}

static _Thread_local bool is_looking;

int open_to_look(const char *path, MPI_File *handle) {
    is_looking = true;
    int class = PMPI_File_open(MPI_COMM_SELF, path, MPI_MODE_RDONLY, MPI_INFO_NULL, handle);
    is_looking = false;
    return class;
}

bool is_answer_for_pnetcdf(int class) {
    return is_looking || (next_creation == NEW && class == MPI_ERR_FILE_EXISTS);
}

static int read_stored_format(const char *path, int *format) {
    MPI_File handle;
    int class = open_to_look(path, &handle);
    if (class != MPI_SUCCESS) return class == MPI_ERR_NO_SUCH_FILE ? NC_ENOENT : NC_EFILE;
    int status = read_format(handle, format);
    PMPI_File_close(&handle);
    return status;
}

/* PnetCDF allows a question about the format before MPI_Init, and after MPI_Finalize. */
static struct route route_of_query(const char *path) {
    int has_begun, has_ended;
    PMPI_Initialized(&has_begun);
    PMPI_Finalized(&has_ended);
    struct route route = {.kind = LEFT_TO_MPI};
    if (path && has_begun && !has_ended) route_alone(path, &route);
    return route;
}

bool is_in_store(const char *path) {
    MPI_File handle;
    if (route_of_query(path).kind != STORED) return false;
    int class = open_to_look(path, &handle);
    if (class == MPI_SUCCESS) PMPI_File_close(&handle);
    /* A file that cannot be opened may still exist, and must not be written over by mistake. */
    return class != MPI_ERR_NO_SUCH_FILE;
}

/* ncmpi_open calls this first. PnetCDF's own version reads the local file. So a stored file is read
 * through MPI-IO instead, and one that this job is writing is read from its draft. */
int ncmpi_inq_file_format(const char *path, int *format) {
    struct route route = route_of_query(path);
    /* The file may be in the store, and NC_ENOENT would have the model start cold. */
    if (route.kind == REFUSED) return NC_EFILE;
    if (route.kind != STORED) {
        char draft[4096];
        if (route.kind == ORDINARY && path_of_draft(path, job_name(MPI_COMM_SELF), draft))
            path = draft;
        __typeof__(ncmpi_inq_file_format) *inquire =
            in_pnetcdf(__func__, __builtin_return_address(0));
        return inquire ? inquire(path, format) : NC_EFILE;
    }
    return read_stored_format(path, format ? format : &(int){0});
}

/* A file in memory that begins as the stored file does. */
static int open_signature(const char *path) {
    int format, status = read_stored_format(path, &format);
    if (status != NC_NOERR) {
        errno = status == NC_ENOENT ? ENOENT : EIO;
        return -1;
    }
    char signature[8] = {0};
    if (format == NC_FORMAT_NETCDF4) memcpy(signature, HDF5_SIGNATURE, sizeof signature);
    else if (format != NC_FORMAT_UNKNOWN) memcpy(signature, (char[]){'C', 'D', 'F', format}, 4);
    int descriptor = memfd_create("sheaf", MFD_CLOEXEC);
    if (descriptor < 0 || pwrite(descriptor, signature, sizeof signature, 0) == sizeof signature)
        return descriptor;
    close(descriptor);
    return -1;
}

bool open_for_format(const char *path, int *descriptor) {
    struct route route = route_of_query(path);
    char draft[4096];
    /* A flat file tells its own format. Should the open be the program's after all, it gets that too. */
    bool is_at_path = route.kind == STORED && !sheaf_name(path) && NEXT(access)(path, F_OK) == 0;
    if (is_at_path && !is_signpost(path)) return false;
    if (route.kind == REFUSED) errno = EIO, *descriptor = -1;
    else if (route.kind == STORED) *descriptor = open_signature(path);
    else if (route.kind == ORDINARY && path_of_draft(path, job_name(MPI_COMM_SELF), draft))
        *descriptor = open(draft, O_RDONLY, 0);
    else return false;
    return true;
}
