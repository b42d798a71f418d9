/* Routing each open, and the list of the files that are open and Sheaf's, or that a later open must heed. */
#include "same_file.h"
#include "shim.h"

#include <limits.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>

/* The oldest first, so that ranks list the files that they share in the same order. */
static struct file *files;
static pthread_rwlock_t files_lock = PTHREAD_RWLOCK_INITIALIZER;

const char *sheaf_name(const char *path) {
    return path && strncmp(path, SHEAF_PREFIX, PREFIX_LENGTH) == 0 ? path + PREFIX_LENGTH : NULL;
}

/* The list's pointer to the file with this handle, or else the null pointer at the list's end. The
 * caller holds the lock. */
static struct file **link_to(MPI_File handle) {
    struct file **link = &files;
    while (*link && (*link)->handle != handle) link = &(*link)->next;
    return link;
}

static struct file *find_open_or_finalized(MPI_File handle) {
    pthread_rwlock_rdlock(&files_lock);
    struct file *file = *link_to(handle);
    pthread_rwlock_unlock(&files_lock);
    return file;
}

static bool is_open(const struct file *file) {
    return file->core || file->path;
}

struct file *find_file(MPI_File handle) {
    struct file *file = find_open_or_finalized(handle);
    return file && is_open(file) ? file : NULL;
}

static void set_link(MPI_File handle, struct file *const *to) {
    pthread_rwlock_wrlock(&files_lock);
    *link_to(handle) = *to;
    pthread_rwlock_unlock(&files_lock);
}

static bool is_intracommunicator(MPI_Comm comm) {
    int is_inter = comm == MPI_COMM_NULL;
    if (!is_inter) PMPI_Comm_test_inter(comm, &is_inter);
    return !is_inter;
}

MPI_Comm private_copy(MPI_Comm comm) {
    PMPI_Comm_dup(comm, &comm);
    PMPI_Comm_set_errhandler(comm, MPI_ERRORS_ARE_FATAL);
    return comm;
}

/* MPICH has 2,048 communicators, and takes one for each file itself. */
#ifdef MPICH
enum { MOST_FILES_WITH_COPIES = 64 };
#else
enum { MOST_FILES_WITH_COPIES = INT_MAX };
#endif

static int count_files(void) {
    int count = 0;
    pthread_rwlock_rdlock(&files_lock);
    for (struct file *it = files; it; it = it->next) count++;
    pthread_rwlock_unlock(&files_lock);
    return count;
}

/* Null if no copy can be spared. */
static MPI_Comm shared_copy(MPI_Comm comm) {
    enum { THREADS, FILES, COUNT };
    int size, most[COUNT] = {[FILES] = count_files()};
    PMPI_Comm_size(comm, &size);
    if (size == 1) return MPI_COMM_SELF;
    PMPI_Query_thread(&most[THREADS]);
    PMPI_Allreduce(MPI_IN_PLACE, most, COUNT, MPI_INT, MPI_MAX, comm);
    /* Threads could make calls on two files at once, and in different orders on different ranks. */
    if (most[THREADS] == MPI_THREAD_MULTIPLE) {
        bool are_too_many = most[FILES] >= MOST_FILES_WITH_COPIES && is_within_job(comm);
        return are_too_many ? MPI_COMM_NULL : private_copy(comm);
    }
    for (struct file *it = files; it; it = it->next) {
        int likeness = MPI_UNEQUAL;
        if (it->path && !it->tag) PMPI_Comm_compare(comm, it->comm, &likeness);
        if (likeness == MPI_CONGRUENT) return it->comm;
    }
    return private_copy(comm);
}

void take_comm(struct file *file, MPI_Comm comm) {
    file->comm = shared_copy(comm);
    if (file->comm != MPI_COMM_NULL) {
        file->ranks.handle = MPI_Comm_c2f(file->comm);
        return;
    }
    /* Two handles on one draft need different tags, so the draft's number will not do. */
    static _Atomic uint64_t tags_drawn;
    int *largest, is_known;
    PMPI_Comm_get_attr(MPI_COMM_WORLD, MPI_TAG_UB, &largest, &is_known);
    file->tag = 1 + (process_name() + tags_drawn++) % *largest;
    PMPI_Bcast(&file->tag, 1, MPI_INT, 0, comm);
    PMPI_Comm_group(comm, &file->group);
}

void begin_collective(struct file *file) {
    if (!file->tag) return;
    PMPI_Comm_create_group(MPI_COMM_WORLD, file->group, file->tag, &file->comm);
    PMPI_Comm_set_errhandler(file->comm, MPI_ERRORS_ARE_FATAL);
    file->ranks.handle = MPI_Comm_c2f(file->comm);
}

void end_collective(struct file *file) {
    if (file->tag) PMPI_Comm_free(&file->comm);
}

void drop_comm(struct file *file) {
    if (file->tag) {
        PMPI_Group_free(&file->group);
        return;
    }
    bool is_in_use = file->comm == MPI_COMM_SELF;
    pthread_rwlock_rdlock(&files_lock);
    for (struct file *it = files; it; it = it->next)
        is_in_use |= it->path && !it->tag && it->comm == file->comm;
    pthread_rwlock_unlock(&files_lock);
    if (!is_in_use) PMPI_Comm_free(&file->comm);
}

/* Whether this process has a file open by the path with this hash. If so, gives its route and job. */
static bool find_twin(uint64_t tally, struct route *route, uint64_t *job) {
    pthread_rwlock_rdlock(&files_lock);
    struct file *twin = files;
    while (twin && !(is_open(twin) && twin->tally == tally)) twin = twin->next;
    if (twin && route) *route = twin->route;
    if (twin && job) *job = twin->job;
    pthread_rwlock_unlock(&files_lock);
    return twin;
}

bool is_written_by_mpi(const char *path) {
    struct stat found;
    bool is_written = false;
    pthread_rwlock_rdlock(&files_lock);
    for (struct file *it = files; it && !is_written; it = it->next)
        is_written = it->is_left_to_mpi && it->watch.inode && stat(path, &found) == 0 &&
                     found.st_dev == it->watch.device && found.st_ino == it->watch.inode;
    pthread_rwlock_unlock(&files_lock);
    return is_written;
}

/* This is how a static PnetCDF's second handle differs from one of the program's own. */
static void find_main_handle(struct file *second, MPI_Info info) {
    pthread_rwlock_rdlock(&files_lock);
    for (struct file *it = files; it && info && info != MPI_INFO_NULL; it = it->next)
        if ((it->given_hints == info || it->earlier_hints == info) && it->tally == second->tally) {
            second->is_for_independent_mode = true;
            second->common = it->core;
            second->common_path = it->path;
        }
    pthread_rwlock_unlock(&files_lock);
}

void forget_hints(MPI_Info info) {
    pthread_rwlock_rdlock(&files_lock);
    for (struct file *it = files; it; it = it->next) {
        if (it->given_hints != info && it->earlier_hints != info) continue;
        if (it->given_hints == info) it->given_hints = it->earlier_hints;
        it->earlier_hints = MPI_INFO_NULL;
    }
    pthread_rwlock_unlock(&files_lock);
}

static uint64_t own_job_name(void) {
    return job_name(MPI_COMM_SELF);
}

void route_alone(const char *path, struct route *route) {
    find_route(path, route);
    /* A rank that lacks the settings has followed another's, and now opens that file by itself. */
    if (route->kind == LEFT_TO_MPI) find_twin(tally_of(path), route, NULL);
    /* The job may have it open by another path, or on other ranks. */
    if (route->kind == LEFT_TO_MPI && path_is_open(path, own_job_name)) route->kind = ORDINARY;
}

struct route route_together(MPI_Comm comm, const char *path) {
    struct route route = {.kind = LEFT_TO_MPI};
    if (!path || !is_intracommunicator(comm)) return route;
    int rank;
    PMPI_Comm_rank(comm, &rank);
    if (rank == 0) route_alone(path, &route);
    PMPI_Bcast(&route, sizeof route, MPI_BYTE, 0, comm);
    return route;
}

static int open_by_route(struct file *file, MPI_Comm comm, const char *path, MPI_Info info) {
    int clobber = take_deferred_clobber(path);
    file->route = route_together(comm, path);
    if (file->route.kind == REFUSED || would_mix_files_up(file, comm, path)) return fail_without_file(MPI_ERR_BAD_FILE);
    if (file->route.kind == LEFT_TO_MPI) {
        /* The path may lead to one of Sheaf's files all the same, as a link does. */
        int code = open_natively(comm, path, file->mode, info, &file->handle, true);
        return code == REFUSED_BY_JUDGE ? fail_without_file(MPI_ERR_FILE_IN_USE) : code;
    }
    has_matched = true;
    file->identity = file->route.kind == STORED ? tally_of(file->route.name) : path_identity(path);
    file->starts_afresh = file->mode & MPI_MODE_CREATE || clobber != NO_CLOBBER || next_creation != AS_THE_MODE_SAYS;
    int refusal = check_open(file, comm, path);
    if (refusal != MPI_SUCCESS) return fail_without_file(refusal);

    /* After MPI_Comm_spawn, the ranks of a file need not be those of one job. */
    find_twin(file->tally, NULL, &file->job);
    PMPI_Allreduce(MPI_IN_PLACE, &file->job, 1, MPI_INT64_T, MPI_MAX, comm);
    count_nameless_open(+1);
    if (!file->job) file->job = job_name(comm);
    /* A reader of an ordinary path holds the file's inode, which a later draft keeps. */
    bool needs_name = file->route.kind == STORED || !(file->mode & MPI_MODE_RDONLY);
    file->is_nameless = !file->job && needs_name;
    if (!file->is_nameless) count_nameless_open(-1);
    enum { CLOBBER, CREATES, COUNT };
    int most[COUNT] = {[CLOBBER] = clobber, [CREATES] = file->is_main_handle && file->mode & MPI_MODE_CREATE};
    PMPI_Allreduce(MPI_IN_PLACE, most, COUNT, MPI_INT, MPI_MAX, comm);
    clobber = most[CLOBBER];
    file->is_created_by_pnetcdf = most[CREATES] || clobber != NO_CLOBBER;
    /* With the prefix each rank gives its own name, so that a difference is noticed. */
    if (file->route.kind == STORED)
        return open_stored(file, comm, sheaf_name(path) ?: file->route.name, info, clobber);
    file->is_to_be_emptied = clobber == TRUNCATE;
    return open_path(file, comm, path, info, clobber);
}

static void abandon(struct file *file) {
    if (file->core) core_abandon(file->core);
    else file->watch.has_failed = true;
}

/* MPI_Abort gives up the saves that are under way, whatever the exit handlers then do. */
static void abandon_if_incomplete(struct file *file) {
    bool writes = is_open(file) && !(file->mode & MPI_MODE_RDONLY);
    bool is_given_up = is_aborting && !file->is_opened_after_abort;
    bool lacks_bytes = file->has_lost_read || (is_pnetcdf_dropping_requests && file->is_main_handle);
    if (writes && (is_given_up || lacks_bytes)) abandon(file);
}

/* A program that has only a session lacks MPI_COMM_WORLD and MPI_COMM_SELF, without which its job has no name. */
static bool has_only_a_session(void) {
    int is_initialized;
    PMPI_Initialized(&is_initialized);
    return !is_initialized;
}

/* For such a program. Says whether the file can be left to MPI, and tells the user if it is Sheaf's. */
static bool admit_in_session(const char *path) {
    struct route route;
    find_route(path, &route);
    if (route.kind == ORDINARY || route.kind == STORED)
        fprintf(stderr, "sheaf: %s cannot be used: the program has not called MPI_Init. Call that too, if it uses sessions\n", path);
    return route.kind == LEFT_TO_MPI;
}

static int open_in_session(MPI_Comm comm, const char *path, int mode, MPI_Info info, MPI_File *handle) {
    int rank;
    PMPI_Comm_rank(comm, &rank);
    int is_admitted = rank == 0 && admit_in_session(path);
    PMPI_Bcast(&is_admitted, 1, MPI_INT, 0, comm);
    if (is_admitted) return NATIVE_FILE(open, (comm, path, mode, info, handle));
    *handle = MPI_FILE_NULL;
    return conclude_and_close(MPI_FILE_NULL, MPI_ERR_UNSUPPORTED_OPERATION);
}

static int open_file(MPI_Comm comm, const char *path, int mode, MPI_Info info, MPI_File *handle, void *caller) {
    if (sheaf_name(path) && !is_intracommunicator(comm)) return fail_without_file(MPI_ERR_COMM);
    if (!path || !is_intracommunicator(comm)) return NATIVE_FILE(open, (comm, path, mode, info, handle));
    if (has_only_a_session()) return open_in_session(comm, path, mode, info, handle);
    /* All ranks are here, so all have loaded this library. */
    if (is_whole_job(comm)) meet_whole_job(comm);

    int rank, size;
    PMPI_Comm_rank(comm, &rank);
    PMPI_Comm_size(comm, &size);
    struct file opened = {.handle = MPI_FILE_NULL, .mode = mode, .tally = tally_of(path)};
    opened.ranks = (struct comm){.rank = rank, .size = size};
    opened.is_opened_after_abort = is_aborting;
    opened.opener = caller;
    opened.may_be_hdf5 = mode & MPI_MODE_RDWR && comm != MPI_COMM_WORLD && comm != MPI_COMM_SELF;
    opened.is_main_handle = is_pnetcdf_opening(info);
    find_main_handle(&opened, info);
    int code = open_by_route(&opened, comm, path, info);
    *handle = opened.handle;
    if (code != MPI_SUCCESS) {
        if (opened.is_nameless) count_nameless_open(-1);
        return code;
    }

    opened.is_left_to_mpi = !is_open(&opened) || (opened.path && path_is_left_to_mpi(opened.path));
    if (is_open(&opened) && !(mode & MPI_MODE_RDONLY)) watch_for_exit();
    if (is_open(&opened) || opened.is_nameless || opened.watch.inode) {
        struct file *file = allocate(sizeof *file);
        *file = opened;
        if (file->watch.alarm) start_watch(&file->watch);
        set_link(file->handle, &file);
        if (is_open(file)) look_for_hdf5(file);
    }
    if (opened.is_left_to_mpi && rank == 0 && !(mode & MPI_MODE_RDONLY))
        count_file(opened.tally, WRITTEN_BY_MPI);
    if (opened.is_to_be_emptied && (code = PMPI_File_set_size(*handle, 0)) != MPI_SUCCESS)
        PMPI_File_close(handle);
    return code;
}

EXPORT(File_open, (MPI_Comm comm, const char *path, int mode, MPI_Info info, MPI_File *handle)) {
    return WITH_HANDLER_LAST(false, open_file(comm, path, mode, info, handle, __builtin_return_address(0)));
}

/* The same on all the ranks of a file, and for all the handles on one draft. */
static uint64_t draft_of(const struct file *file) {
    return file->core ? core_draft(file->core) : path_draft(file->path);
}

bool pass_failure_on(uint64_t draft) {
    bool is_passed = false;
    pthread_rwlock_rdlock(&files_lock);
    for (struct file *it = files; it; it = it->next)
        if (it->path && it->is_main_handle && path_draft(it->path) == draft)
            is_passed = it->watch.has_failed = true;
    pthread_rwlock_unlock(&files_lock);
    return is_passed;
}

void sync_other_handles(const struct file *synced) {
    pthread_rwlock_rdlock(&files_lock);
    for (struct file *it = files; it; it = it->next) {
        bool is_same_draft = it->watch.device == synced->watch.device && it->watch.inode == synced->watch.inode;
        if (it != synced && it->path && is_same_draft && !it->may_hold_writes_back)
            path_sync_beside(it->path, synced->path);
    }
    pthread_rwlock_unlock(&files_lock);
}

/* A PnetCDF that has written through its second handle only has not aborted. It closes that one first. */
static void pass_writes_on(const struct file *closed) {
    if (!closed->has_tried_to_write || closed->is_main_handle) return;
    pthread_rwlock_rdlock(&files_lock);
    for (struct file *it = files; it; it = it->next)
        if (it->tally == closed->tally) it->has_tried_to_write = true;
    pthread_rwlock_unlock(&files_lock);
}

/* Nothing can be deleted any more, and success would say that it has been. */
static int close_after_finalize(const struct file *file) {
    if (!(file->mode & MPI_MODE_DELETE_ON_CLOSE)) return file->final_class;
    if (file->ranks.rank == 0)
        fprintf(stderr, "sheaf: MPI_MODE_DELETE_ON_CLOSE has deleted nothing, since the file was closed "
                        "after MPI_Finalize. Close it before\n");
    return file->final_class ?: MPI_ERR_UNSUPPORTED_OPERATION;
}

/* Without Sheaf the file would keep its values, so they stay in sight. Only a file that has been written
 * in place gives them up, for its previous bytes. */
static void leave_after_late_abort(struct file *file) {
    if (file->path && !path_awaits_rename(file->path)) {
        file->is_aborted = true;
        return;
    }
    if (file->ranks.rank == 0)
        fprintf(stderr, "sheaf: a new netCDF file is not committed, since the program has aborted it\n");
    file->is_unfinished = true;
    /* The close fails as the program has asked. */
    PMPI_File_set_errhandler(file->handle, MPI_ERRORS_RETURN);
}

EXPORT(File_close, (MPI_File *handle)) {
    struct file *file = handle ? find_open_or_finalized(*handle) : NULL;
    if (!file && handle && being_concluded && *handle == being_concluded) {
        *handle = MPI_FILE_NULL;
        return MPI_SUCCESS;
    }
    if (!file) {
        forget_dropped_writes(NULL);
        return NATIVE_FILE(close, (handle));
    }
    enum hdf5_close hdf5_close = is_open(file) ? judge_hdf5_close(file) : FINISHED;
    bool is_refused = is_open(file) && is_refused_by_hdf5(file);
    set_link(file->handle, &file->next);
    file->is_unfinished = file->passes_for_saved = hdf5_close != FINISHED;
    enum abort by_pnetcdf = is_open(file) ? judge_pnetcdf_abort(file) : NO_ABORT;
    enum abort by_netcdf = is_open(file) ? judge_netcdf_abort(file) : NO_ABORT;
    file->is_aborted = by_pnetcdf == EARLY_ABORT || by_netcdf == EARLY_ABORT || is_refused;
    bool is_late_abort = by_pnetcdf == LATE_ABORT || by_netcdf == LATE_ABORT;
    if (is_late_abort) leave_after_late_abort(file);
    bool is_meant_to_fail = hdf5_close == UNFINISHED_BY_HDF5 || (is_late_abort && file->is_unfinished);
    if (is_open(file)) look_for_static_abort(file);
    /* An ordinary path's draft stays in sight whenever its close fails. */
    if (file->is_unfinished && file->path) abandon(file);
    if (!file->is_unfinished && !file->is_aborted) abandon_if_incomplete(file);
    forget_dropped_writes(file);
    pass_writes_on(file);
    /* PnetCDF closes each rank's own handle, and then the one that the ranks share. Only a rank that
     * is alone may decide by itself to leave the commit to that. */
    bool is_second_handle = !file->is_main_handle && file->ranks.size == 1;
    bool is_by_pnetcdf = pnetcdf_call == CLOSING || file->is_for_independent_mode;
    bool is_one_of_several = is_by_pnetcdf && is_second_handle && find_twin(file->tally, NULL, NULL);
    /* MPI's own handle will have been freed when an error handler is called. */
    if (file->path) *handle = MPI_FILE_NULL;
    /* An exit handler may come after MPI_Finalize, when any call to MPI would abort. */
    int class = file->core             ? close_stored(file, is_one_of_several)
                : file->path           ? close_path(file, is_one_of_several)
                : file->is_left_to_mpi ? NATIVE_FILE(close, (handle))
                                       : close_after_finalize(file);
    if (hdf5_close == UNFINISHED_BY_HDF5) set_given_up(file->identity, true);
    else if (class == MPI_SUCCESS && file->starts_afresh && !file->is_aborted) set_given_up(file->identity, false);
    if (file->is_nameless) count_nameless_open(-1);
    just_aborted = by_pnetcdf == EARLY_ABORT ? file->tally : 0;
    hints_of_aborted = file->given_hints;
    free(file);
    *handle = MPI_FILE_NULL;
    /* After an error HDF5 1.10 would crash, and hide the exit status. */
    return is_meant_to_fail ? MPI_SUCCESS : class;
}

static bool is_unannounced(const struct file *file) {
    return file->core && !file->has_announced_end;
}

/* Of the files that are due, the one with the lowest draft id. Closing is collective, and all ranks
 * agree on this order even if their threads opened the files in different ones. */
static struct file *lowest_file(bool is_due(const struct file *)) {
    struct file *lowest = NULL;
    for (struct file *file = files; file; file = file->next)
        if (is_due(file) && (!lowest || draft_of(file) < draft_of(lowest))) lowest = file;
    return lowest;
}

/* No other thread may be using MPI by now. */
void finalize_files(void) {
    for (struct file *file = files; file; file = file->next) {
        abandon_if_incomplete(file);
        discount_library_syncs(file);
    }
    /* All are announced before any is waited for, or two processes could wait for each other. */
    for (struct file *file; (file = lowest_file(is_unannounced));) {
        core_announce_end(file->core);
        file->has_announced_end = true;
    }
    for (struct file *file; (file = lowest_file(is_open));) {
        file->final_class = file->core ? finalize_stored(file) : finalize_path(file);
        file->is_left_to_mpi = false;
    }
    core_finish();
}

static int delete_file(const char *path, MPI_Info info) {
    /* The new file has been dropped, and what has its name is an earlier save. */
    bool ends_abort = just_aborted && path && just_aborted == tally_of(path);
    just_aborted = 0;
    if (ends_abort) return MPI_SUCCESS;
    if (path && has_only_a_session())
        return admit_in_session(path) ? NATIVE_FILE(delete, (path, info))
                                      : conclude_and_close(MPI_FILE_NULL, MPI_ERR_UNSUPPORTED_OPERATION);
    struct route route = route_together(MPI_COMM_SELF, path);
    if (route.kind == LEFT_TO_MPI) return NATIVE_FILE(delete, (path, info));
    if (route.kind == REFUSED) return fail_without_file(MPI_ERR_BAD_FILE);
    if (defer_clobber_in_create(path, REMOVE)) return MPI_SUCCESS;
    if (route.kind == ORDINARY) return delete_path(path, info);
    uint64_t job = 0;
    find_twin(tally_of(path), NULL, &job);
    /* Another thread's open must not name the job in the middle of a deletion that has no name. */
    count_nameless_deletion(+1);
    if (!job) job = job_name(MPI_COMM_SELF);
    if (job) count_nameless_deletion(-1);
    int class = mpi_class(core_delete(route.name, job));
    if (!job) count_nameless_deletion(-1);
    return class == MPI_SUCCESS ? class : fail_without_file(class);
}

EXPORT(File_delete, (const char *path, MPI_Info info)) {
    return WITH_HANDLER_LAST(false, delete_file(path, info));
}

/* Whether this rank must bring the open in step with the draft, at a barrier on a `comm` that is not the file's.
 * A rank outside the open may write through another one next, and no older write may land on top of that. */
static bool must_meet_outsiders(const struct file *file, MPI_Comm comm, bool is_over) {
    /* The job's other opens have HDF5's writes stored for them. */
    if (file->shows_writes_at_once || is_whole_job(file->comm)) return false;
    int size, is_inter;
    PMPI_Comm_size(comm, &size);
    PMPI_Comm_test_inter(comm, &is_inter);
    if (size == 1 && !is_inter) return false;
    /* All the file's ranks have the same overlay. If all are here, the first stores it for them. */
    return is_over || file->ranks.rank == 0 || !is_whole_job(comm);
}

static void publish_at_barrier(MPI_Comm comm, bool is_over) {
    pthread_rwlock_rdlock(&files_lock);
    for (struct file *file = files; file && comm != MPI_COMM_NULL; file = file->next) {
        if (!file->core || file->mode & MPI_MODE_RDONLY) continue;
        int likeness;
        PMPI_Comm_compare(comm, file->comm, &likeness);
        bool together = file->has_collective_barriers && likeness != MPI_UNEQUAL;
        /* Then only a rank outside the open could gain, and publishing alone costs a revision. */
        if (!together && file->shows_writes_at_once && (likeness != MPI_UNEQUAL || is_whole_job(file->comm)))
            continue;
        if (!(together && is_over)) core_publish(file->core, together);
        if (!is_over && likeness == MPI_UNEQUAL && file->ranks.size > 1 && !is_whole_job(comm))
            core_tell_absent_ranks(file->core);
        if (likeness == MPI_UNEQUAL && must_meet_outsiders(file, comm, is_over))
            core_meet_outsiders(file->core, file->ranks.size);
    }
    pthread_rwlock_unlock(&files_lock);
}

/* MPI promises that one rank sees another's writes only after a sync. Many programs make do with a
 * barrier, as a POSIX file system lets them, so no write may still be pending after one. */
EXPORT(Barrier, (MPI_Comm comm)) {
    publish_at_barrier(comm, false);
    int code = NATIVE(Barrier)(comm);
    /* Another thread may have looked at the draft meanwhile, before the last rank had published. */
    publish_at_barrier(comm, true);
    return code;
}
