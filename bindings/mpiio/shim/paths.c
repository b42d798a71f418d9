/* Ordinary paths. The program has MPI's own handle, which is open on a draft. Every call is passed
 * on to MPI, and the crate sheaf-paths is told of it. */
#include "shim.h"

#include <errno.h>
#include <limits.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

/* Only this many open files keep a descriptor for their syncs, and the others open one each time.
 * Otherwise a program could have only half as many files open as without this library. */
enum { MOST_KEPT_DESCRIPTORS = 32 };
static _Atomic int kept_descriptors;

struct native_open {
    MPI_Comm comm;
    const char *path;
    int mode;
    MPI_Info info;
    MPI_File handle;
    int code;
    /* Why the last open has failed, if MPI does not know that it has. */
    bool is_too_long, is_missing;
    /* Whether this version of the file has been judged already. */
    bool is_admitted;
};

/* OMPIO copies a path into a buffer of this size, and adds to it. The program's own path does not
 * show that a draft's is safe, since it may be a short link to a long one. */
#ifdef OPEN_MPI
enum { LONGEST_PATH = 255, ROOM_FOR_MPI = 32, NEEDS_SHORT_PATH = true };

static bool is_too_long(const struct native_open *it, const char *draft) {
    int overruns = strlen(it->path) < LONGEST_PATH && strlen(draft) + ROOM_FOR_MPI > LONGEST_PATH;
    PMPI_Allreduce(MPI_IN_PLACE, &overruns, 1, MPI_INT, MPI_LOR, it->comm);
    return overruns;
}
#else
enum { NEEDS_SHORT_PATH = false };
#define is_too_long(it, draft) false
#endif

_Thread_local const char *being_opened;
_Thread_local bool has_opened_nothing;

/* OMPIO hangs if its open fails on only some ranks, and a rival's commit may remove the draft at any
 * moment. So such a rank gets a descriptor of nothing, in local_files.c, and all then fail together. */
static int open_draft(struct native_open *it, const char *draft, int mode) {
#ifdef OPEN_MPI
    being_opened = draft;
    has_opened_nothing = false;
    int code = open_natively(it->comm, draft, mode, it->info, &it->handle, false);
    being_opened = NULL;
    int is_missing = has_opened_nothing;
    PMPI_Allreduce(MPI_IN_PLACE, &is_missing, 1, MPI_INT, MPI_LOR, it->comm);
    if (code != MPI_SUCCESS || !is_missing) return code;
    PMPI_File_set_errhandler(it->handle, MPI_ERRORS_RETURN);
    NATIVE_FILE(close, (&it->handle));
    it->handle = MPI_FILE_NULL;
    it->is_missing = true;
    return MPI_ERR_IO;
#else
    return open_natively(it->comm, draft, mode, it->info, &it->handle, false);
#endif
}

bool shim_open_native(struct native_open *it, const char *draft, bool is_protected) {
    int mode = is_protected ? it->mode & ~MPI_MODE_DELETE_ON_CLOSE : it->mode;
    it->is_missing = false;
    it->is_too_long = draft && is_too_long(it, draft);
    if (it->is_too_long) return false;
    it->code = draft ? open_draft(it, draft, mode)
                     : open_natively(it->comm, it->path, mode, it->info, &it->handle, it->mode & MPI_MODE_RDONLY && !it->is_admitted);
    return it->code == MPI_SUCCESS;
}

/* The file itself has just been found missing, under the job's lock. */
void shim_expect_draft(struct native_open *it) {
    it->mode &= ~MPI_MODE_EXCL;
}

void shim_close_native(struct native_open *it) {
    NATIVE_FILE(close, (&it->handle));
}

static struct comm ranks_of(MPI_Comm comm) {
    int rank, count;
    PMPI_Comm_rank(comm, &rank);
    PMPI_Comm_size(comm, &count);
    return (struct comm){MPI_Comm_c2f(comm), rank, count};
}

/* The path as the operating system knows it. To OMPIO a prefix is a part of the name. */
static const char *without_driver(const char *path) {
    size_t length = path_driver_length(path);
    struct stat found;
    return length > 0 && stat(path, &found) != 0 ? path + length : path;
}

/* ROMIO would otherwise open the file on most ranks only later, when its name may lead to another version. */
static MPI_Info without_deferred_open(MPI_Info given) {
    MPI_Info hints;
    if (given == MPI_INFO_NULL) PMPI_Info_create(&hints);
    else PMPI_Info_dup(given, &hints);
    NATIVE(Info_set)(hints, "romio_no_indep_rw", "false");
    return hints;
}

/* PnetCDF's second handle must read the version that its first has open, which this `descriptor` leads to. */
static int open_same_version(struct file *file, MPI_Comm comm, const char *path, MPI_Info info, int descriptor) {
    struct native_open native = {comm, path, file->mode, info, MPI_FILE_NULL, MPI_SUCCESS, false, false, true};
    bool is_open = shim_open_native(&native, NULL, false);
    struct stat wanted, found;
    char link[40];
    if (!is_open || fstat(descriptor, &wanted) != 0 || stat(without_driver(path), &found) != 0 || found.st_ino != wanted.st_ino) {
        if (is_open) shim_close_native(&native);
        snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
        native.path = link;
        shim_open_native(&native, NULL, false);
    }
    file->handle = native.handle;
    return native.code;
}

static bool is_opened_by_hdf5(const struct file *file) {
    return file->may_be_hdf5 && find_caller(file->opener, contains_hdf5);
}

/* An open that may create the file is a save's if it cannot read, or if it is a library's that begins afresh. */
static bool may_restart(const struct file *file, int mode, enum clobber clobber) {
    /* PnetCDF's second handle belongs to an open that has been let through. */
    if (file->is_for_independent_mode) return false;
    if (!(mode & MPI_MODE_CREATE)) return !(mode & MPI_MODE_WRONLY) && clobber == NO_CLOBBER;
    if (mode & (MPI_MODE_WRONLY | MPI_MODE_EXCL) || file->is_created_by_pnetcdf) return false;
    return !is_opened_by_hdf5(file);
}

int open_path(struct file *file, MPI_Comm comm, const char *path, MPI_Info info,
              enum clobber clobber) {
    struct comm ranks = ranks_of(comm);
    int descriptor = file->common_path && ranks.size == 1 ? path_version_being_read(file->common_path) : -1;
    if (descriptor >= 0) return open_same_version(file, comm, path, info, descriptor);
    /* For NC_NOCLOBBER, PnetCDF only looks at the path, where a file that is open may not be yet. */
    int mode = file->mode | (next_creation == NEW ? MPI_MODE_EXCL : 0);
    int is_written = is_written_by_mpi(without_driver(path));
    PMPI_Allreduce(MPI_IN_PLACE, &is_written, 1, MPI_INT, MPI_LOR, comm);
    struct path_request request = {
        .job = file->job,
        .is_whole_job = is_whole_job(comm),
        .writes = !(file->mode & MPI_MODE_RDONLY),
        .creates = file->mode & MPI_MODE_CREATE,
        .is_exclusive = mode & MPI_MODE_CREATE && mode & MPI_MODE_EXCL,
        .deletes = file->mode & MPI_MODE_DELETE_ON_CLOSE,
        .is_written_by_mpi = is_written,
        .is_opened_again = file->is_main_handle,
        .is_update = file->route.is_update,
        .is_by_library = !(file->mode & MPI_MODE_RDONLY) && (file->is_main_handle || is_opened_by_hdf5(file)),
        .may_restart = may_restart(file, mode, clobber),
        .needs_short_path = NEEDS_SHORT_PATH,
        .clobber = clobber,
    };
    if (!request.writes) info = without_deferred_open(info);
    struct native_open native = {comm, path, mode, info, MPI_FILE_NULL, MPI_SUCCESS, false, false, false};
    int class = mpi_class(path_open(ranks, path, request, &native, &file->path));
    if (!request.writes) NATIVE(Info_free)(&info);
    if (class != MPI_SUCCESS) return fail_without_file(class);
    /* The job has a draft by a shorter path, so the file could not be left to MPI. */
    if (native.is_too_long) return fail_without_file(MPI_ERR_BAD_FILE);
    if (native.code == REFUSED_BY_JUDGE) return fail_without_file(MPI_ERR_FILE_IN_USE);
    if (native.is_missing) return fail_without_file(native.code);
    file->handle = native.handle;
    if (file->path) {
        take_comm(file, comm);
        path_identify(file->path, &file->watch.device, &file->watch.inode);
        file->watch.descriptor = -1;
        file->view = (struct path_view){.kind = WITHOUT_GAPS, .unit = 1};
        if (request.writes) file->watch.alarm = path_make_alarm(file->path);
        file->keeps_descriptor = request.writes && kept_descriptors < MOST_KEPT_DESCRIPTORS;
        kept_descriptors += file->keeps_descriptor;
        if (file->keeps_descriptor) path_keep_descriptor(file->path);
        if (request.writes) file->watch.reader = path_reader(file->path);
    }
    struct stat found;
    path = without_driver(path);
    if (!file->path && request.writes && native.code == MPI_SUCCESS && stat(path, &found) == 0)
        file->watch = (struct watch){.device = found.st_dev, .inode = found.st_ino};
    return native.code;
}

int before_access(struct file *file, bool together, const struct edit *edit) {
    is_in_own_write = false;
    const struct comm *ranks = together ? &file->ranks : NULL;
    if (ranks) begin_collective(file);
    may_be_copying = true;
    int class = mpi_class(path_before(file->path, ranks, edit));
    may_be_copying = false;
    if (ranks) end_collective(file);
    being_changed = edit && class == MPI_SUCCESS ? &file->watch : NULL;
    is_in_read = !edit && class == MPI_SUCCESS && !may_move_variables(file);
    bytes_written = 0;
    errno = 0;
    return class;
}

int after_read(int code) {
    is_in_read = false;
    return code;
}

/* MPI's error class does not say whether a write was made in part: ROMIO gives MPI_ERR_IO for some bad
 * arguments too. Those make no system call. */
bool tells_of_failure(int code) {
    int number = errno, class = MPI_SUCCESS;
    if (code != MPI_SUCCESS) PMPI_Error_class(code, &class);
    return class == MPI_ERR_NO_SPACE || class == MPI_ERR_QUOTA || (class == MPI_ERR_IO && number != 0);
}

int or_no_space(const struct file *file, int code) {
    int class = MPI_SUCCESS;
    if (code != MPI_SUCCESS && file->watch.has_lacked_room) PMPI_Error_class(code, &class);
    return class == MPI_ERR_IO ? MPI_ERR_NO_SPACE : code;
}

int after_change(struct file *file, int code) {
    being_changed = NULL;
    bool has_failed = tells_of_failure(code) || file->watch.has_failed;
    int number = errno;
    path_after(file->path, code != MPI_SUCCESS, has_failed);
    errno = number;
    return has_failed ? or_no_space(file, code) : code;
}

/* Open MPI's ROMIO makes a nonblocking write at once, cuts its length to an int, and puts the whole
 * length in the status. So only the bytes that have reached the file system show the loss. */
int after_start(struct file *file, int code, MPI_Count count, MPI_Datatype type,
                const MPI_Request *request) {
    bool is_in_background = file->watch.descriptor >= 0;
    if (code != MPI_SUCCESS || count == 0 || is_in_background) return code;
    MPI_Count size, written = bytes_written;
    PMPI_Type_size_x(type, &size);
    if (count * size <= INT_MAX || written >= count * size) return code;
    int has_ended = false;
    NATIVE(Request_get_status)(*request, &has_ended, MPI_STATUS_IGNORE);
    path_after(file->path, false, has_ended);
    return code;
}

/* Comes between a collective call of MPI's and a collective step. If MPI has refused this rank's call, the
 * others may still be in theirs, and only the handler can end the job. Says whether that has closed the file. */
static bool is_closed_for_refusal(struct file *file, int *code) {
    if (*code == MPI_SUCCESS || tells_of_failure(*code) || file->watch.has_failed) return false;
    MPI_File handle = file->handle;
    int changed = call_handler_now(*code);
    if (find_file(handle) != file) return true;
    *code = changed;
    return false;
}

int resize_path(struct file *file, MPI_Offset size) {
    /* The handle keeps the earlier failures, so the watch shows only those of this call. */
    path_after(file->path, false, atomic_exchange(&file->watch.has_failed, false));
    int code = ACCESS_PATH(set_size, (file->handle, size), true, true, EDIT(RESIZE, size));
    if (is_closed_for_refusal(file, &code)) return code;
    bool is_made = code == MPI_SUCCESS && !file->watch.has_failed;
    bool writes = !(file->mode & MPI_MODE_RDONLY);
    begin_collective(file);
    path_after_resize(file->path, file->ranks, size == 0 && is_made && writes);
    end_collective(file);
    return code;
}

int sync_path(struct file *file) {
    errno = 0;
    int code = after_change(file, NATIVE_FILE(sync, (file->handle)));
    /* If MPI has refused, this rank's writes may still be under way. */
    bool must_sync = code == MPI_SUCCESS && !(file->mode & MPI_MODE_RDONLY);
    if (is_closed_for_refusal(file, &code)) return code;
    int synced = must_sync ? path_sync(file->path) : 0;
    /* A rank whose own sync has failed takes part too, since the others wait for it. */
    begin_collective(file);
    int kept = path_after_sync(file->path, file->ranks);
    end_collective(file);
    return code == MPI_SUCCESS ? conclude(file->handle, mpi_class(synced ?: kept)) : code;
}

static enum ending ending_of(const struct file *file, bool is_one_of_several) {
    if (file->mode & MPI_MODE_DELETE_ON_CLOSE) return DELETE;
    if (file->is_aborted) return ABORT;
    return is_one_of_several ? HAND_OVER : COMMIT;
}

/* Follows begin_collective. */
static int end_path(struct file *file, enum ending ending) {
    bool has_committed = false, is_in_place = false, is_left_torn = false;
    end_watch(&file->watch);
    path_free_alarm(file->watch.alarm);
    path_free_view(file->view.layout);
    if (file->passes_for_saved) path_leave_unfinished(file->path);
    /* A program that has not waited for a nonblocking write may have closed the file under it. */
    bool is_unfinished = file->watch.running > 0 || file->watch.untold > 0;
    path_after(file->path, false, file->watch.has_failed || is_unfinished);
    if (file->watch.has_lacked_room) path_note_lack_of_room(file->path);
    int class = mpi_class(path_end(file->path, file->ranks, ending, &has_committed, &is_in_place, &is_left_torn));
    if (is_left_torn) set_given_up(file->identity, true);
    file->path = NULL;
    if (!(file->mode & MPI_MODE_RDONLY)) expect_old_versions();
    kept_descriptors -= file->keeps_descriptor;
    if (has_committed) count_file(file->tally, COMMITTED);
    if (is_in_place) count_file(file->tally, WRITTEN_IN_PLACE);
    end_collective(file);
    drop_comm(file);
    return class;
}

/* PnetCDF closes its common handle right after its second one, on the same thread. That close must
 * find the second one's changes at the file's name, although its own handle may have made none. */
static void hand_changes_on(struct file *file, enum ending ending) {
    static _Thread_local uint64_t changed_draft;
    uint64_t draft = path_draft(file->path);
    if (draft == changed_draft) path_take_over_changes(file->path);
    changed_draft = ending == HAND_OVER && path_has_changed(file->path) ? draft : 0;
}

int close_path(struct file *file, bool is_one_of_several) {
    /* The program's handler is called once, with the outcome that all ranks have agreed on. */
    MPI_Errhandler handler;
    PMPI_File_get_errhandler(file->handle, &handler);
    PMPI_File_set_errhandler(file->handle, MPI_ERRORS_RETURN);

    enum ending ending = ending_of(file, is_one_of_several);
    hand_changes_on(file, ending);
    begin_collective(file);
    bool needs_sync = path_begin_close(file->path, file->ranks, ending);
    /* On Lustre a close takes the error of a failed write-back, and OMPIO drops that. */
    if (needs_sync) path_sync(file->path);
    /* Some file systems report a failed write only now, so the commit comes after this. */
    errno = 0;
    bool has_failed = after_change(file, NATIVE_FILE(close, (&file->handle))) != MPI_SUCCESS;
    path_after(file->path, false, has_failed);
    /* An MPI may hold writes back until its close, as OMPIO can with the shared pointer. */
    if (needs_sync) path_sync(file->path);
    if (needs_sync && ending == COMMIT) sync_other_handles(file);

    uint64_t draft = path_draft(file->path);
    int class = end_path(file, ending);
    /* After an error PnetCDF would skip the common close, in which the other ranks wait. */
    if (class != MPI_SUCCESS && is_one_of_several && pass_failure_on(draft)) class = MPI_SUCCESS;
    if (class != MPI_SUCCESS) class = fail_with_handler(handler, class);
    PMPI_Errhandler_free(&handler);
    return class;
}

/* MPI's own I/O may have shut down by now. It is not needed, since only a file that is synced counts. */
int finalize_path(struct file *file) {
    begin_collective(file);
    /* A handle that was never closed must not delete what has been saved under its name since. */
    return end_path(file, WITH_OTHERS);
}

static pid_t finalized_process;

static void remove_replaced(int status, void *unused __attribute__((unused))) {
    /* A child that was forked since has this handler too. */
    if (status != 0 || getpid() != finalized_process) return;
    ending_with_success();
    path_exit_with_success();
}

void remove_replaced_at_exit(void) {
    /* Unless all ranks are known to have loaded this library, a collective call could hang. */
    if (do_all_ranks_finalize_here()) {
        path_finalize(ranks_of(MPI_COMM_WORLD));
        ending_prepare(ranks_of(MPI_COMM_WORLD));
    } else {
        ending_prepare_alone(ranks_of(MPI_COMM_WORLD), step_name(), !has_taken_census());
    }
    if (is_aborting) return;
    finalized_process = getpid();
    on_exit(remove_replaced, NULL);
}

int delete_path(const char *path, MPI_Info info) {
    bool had_draft = false;
    expect_old_versions();
    int class = mpi_class(path_delete(path, job_name(MPI_COMM_SELF), &had_draft));
    if (class != MPI_SUCCESS) return fail_without_file(class);
    return had_draft ? MPI_SUCCESS : NATIVE_FILE(delete, (path, info));
}
