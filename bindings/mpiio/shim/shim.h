/* Taking over MPI's functions.
 *
 * The handle of a stored file is a real one of MPI's, a stand-in that is open on an empty file.
 * So Fortran's handles and error handlers work as they are. Every other function that takes a
 * handle must be taken over, or it would act on the stand-in.
 *
 * The handle of an ordinary path is MPI's own, and its calls are passed on: see paths.c. */
#ifndef SHEAF_MPIIO_SHIM_H
#define SHEAF_MPIIO_SHIM_H

#define _GNU_SOURCE
#include <dlfcn.h>
#include <mpi.h>
#include <stdio.h>
#include <sys/types.h>

#include "core.h"
#include "routing.h"
#include "settings.h"

#define COUNT_OF(array) (sizeof array / sizeof *array)

/* A draft whose writes are watched: see failed_writes.c. */
struct watch {
    uint64_t device, inode;
    _Atomic bool has_failed;
    /* Whether the last change that has failed lacked room. */
    _Atomic bool has_lacked_room;
    struct path_alarm *alarm;
    /* The handle's descriptor through which changes are read back, or zero. To close one would end MPI's locks. */
    int reader;
    /* MPI's descriptor, once that has had a nonblocking write, and how many of those have not ended. */
    _Atomic int descriptor, running;
    /* No other watch of this process has had this number. */
    uint64_t number;
    /* How many nonblocking collective writes have been begun, and not been ended by a wait or a test. */
    _Atomic int collective_writes;
    /* Whether a split collective write has yet to be ended. */
    _Atomic bool is_in_split_write;
    /* Whether a nonblocking write has been begun. `running` shows the end of the independent ones. */
    _Atomic bool has_begun_nonblocking;
    /* How many blocking writes have failed, and have yet to tell the handle. */
    _Atomic int untold;
    struct watch *next;
};

struct file {
    MPI_File handle;
    /* A stored file has the first, and an ordinary path the second. Both are null if it is left to
     * MPI with no guard, or once MPI_Finalize has closed the file, with `final_class` as the result. */
    struct core_file *core;
    struct path_handle *path;
    bool is_left_to_mpi;
    int final_class;
    /* Whether MPI_Finalize has told the job's other opens of the file that it has begun. */
    bool has_announced_end;
    MPI_Comm comm;
    struct comm ranks;
    /* What makes `comm` anew. The tag is zero if that is kept. */
    MPI_Group group;
    int tag;
    int mode;
    /* The hash of the path that the program gave, and where that has led. */
    uint64_t tally;
    struct route route;
    /* Unlike the tally, this is the same for all the spellings of the path. */
    uint64_t identity;
    /* Whether the open may create the file, and so expects no earlier save in it. */
    bool starts_afresh;
    /* The job's name, or zero. */
    uint64_t job;
    /* Whether it counts as an open without that name. An ordinary path is then left to MPI. */
    bool is_nameless;
    /* An ordinary path that is left to MPI has only the device and the inode, and only if it writes. */
    struct watch watch;
    bool keeps_descriptor;
    /* Whether it has had a write that MPI may finish only at this handle's own sync: any but a plain blocking one. */
    _Atomic bool may_hold_writes_back;
    /* Of an ordinary path: see repeated_writes.c. */
    struct path_view {
        enum { WITHOUT_GAPS, WITH_GAPS, UNKNOWN_VIEW } kind;
        uint64_t number, start, unit;
        /* Of a view with gaps, if the handle writes. */
        struct path_layout *layout;
        /* Where the rank's own pointer is, if that is known without asking MPI. */
        bool has_pointer;
        MPI_Offset pointer;
    } view;
    /* Whether it was opened by ncmpi_create or ncmpi_open, and is no second handle of PnetCDF's. */
    bool is_main_handle;
    /* Of a main handle: the hints that PnetCDF has asked it for, until those are freed. */
    bool has_given_hints;
    _Atomic MPI_Info given_hints;
    /* Those that were given before them in the same call, in case the later ones are a profiler's. */
    _Atomic MPI_Info earlier_hints;
    /* Whether it was opened with those very hints, which only PnetCDF has. */
    bool is_for_independent_mode;
    /* If so, that main handle, of a stored file or an ordinary path. It is valid only during the open. */
    struct core_file *common;
    struct path_handle *common_path;
    /* Whether PnetCDF has been kept from emptying the ordinary file before this open. */
    bool is_to_be_emptied;
    /* Whether PnetCDF has created or clobbered it, as all ranks know, and whether this one has since
     * tried to write through the handle. */
    bool is_created_by_pnetcdf;
    _Atomic bool has_tried_to_write;
    /* Where MPI_File_open was called from. */
    void *opener;
    /* Whether it is open as HDF5 writes a file: with MPI_MODE_RDWR, and on no predefined communicator. */
    bool may_be_hdf5;
    /* Null unless HDF5 has opened it. */
    const bool *hdf5_shutdown_flag;
    /* Whether it was created with HDF5's own open on the stack. */
    bool is_created_by_hdf5;
    /* Whether this rank has created or written it since the last sync that the program asked for. */
    _Atomic bool lacks_flush;
    /* Whether a library has synced it by itself since then: see library_syncs.c. */
    bool is_synced_by_library;
    bool is_opened_by_netcdf;
    _Atomic bool has_tried_to_sync;
    /* Whether its close is to fail, and to leave what was written in sight. */
    bool is_unfinished;
    /* Whether the program may take that save for made all the same, since it has not aborted it. */
    bool passes_for_saved;
    /* Whether its close must fail for a read. The calls before go on, since PnetCDF's ranks would part ways. */
    _Atomic bool has_lost_read;
    /* Whether its close is to commit nothing, and succeed. */
    bool is_aborted;
    /* Whether an exit handler has opened it during MPI_Abort. */
    bool is_opened_after_abort;

    /* The rest is only for a stored file. */

    /* Whether the file's ranks may publish together at a barrier. That is so if none has
     * MPI_THREAD_MULTIPLE, since no other call on the file can then race with the barrier. */
    bool has_collective_barriers;
    /* Whether they see each other's writes without publishing, as in a file of HDF5's. */
    bool shows_writes_at_once;
    MPI_Offset displacement;
    MPI_Datatype elementary, tile;
    const char *representation;
    /* The split collective call that has yet to be ended. */
    struct {
        bool has_begun;
        uint64_t moved;
    } split;
    struct file *next;
};

#define SHEAF_PREFIX "sheaf:"
enum { PREFIX_LENGTH = sizeof SHEAF_PREFIX - 1 };

/* The name within Sheaf, or null if the path is not Sheaf's. */
const char *sheaf_name(const char *path);
/* Collective. The first rank's route for the path. The others may lack its settings. */
struct route route_together(MPI_Comm comm, const char *path);
/* By this process's settings, or else as the job has the file open already. */
void route_alone(const char *path, struct route *route);
/* Null unless the handle is that of an open file which is stored or protected. */
struct file *find_file(MPI_File handle);
/* Whether this process writes the file at `path` through a handle that has been left to MPI. */
bool is_written_by_mpi(const char *path);
/* Makes the close of PnetCDF's common handle on this draft fail. False if the process has none. */
bool pass_failure_on(uint64_t draft);
/* Follows the program's sync or close of an ordinary path. Has it count for the process's other handles on that draft. */
void sync_other_handles(const struct file *synced);
/* Before these hints are freed. MPI may give their handle to the program's next ones. */
void forget_hints(MPI_Info info);
/* Closes the files that are still open, and commits those whose writes were all synced. */
void finalize_files(void);
/* A duplicate, on which an error ends the job. */
MPI_Comm private_copy(MPI_Comm comm);
/* Gives an ordinary path a communicator of the ranks of `comm`, and takes it away. An MPI has only so
 * many. So it may be another file's too, or be made anew for each collective step. */
void take_comm(struct file *file, MPI_Comm comm);
void drop_comm(struct file *file);
/* Around each use of an ordinary path's `ranks`. */
void begin_collective(struct file *file);
void end_collective(struct file *file);

/* stored.c and paths.c. An open sets the file's handle if it succeeds. */
int open_stored(struct file *file, MPI_Comm comm, const char *name, MPI_Info info, enum clobber);
int open_path(struct file *file, MPI_Comm comm, const char *path, MPI_Info info, enum clobber);
int close_stored(struct file *file, bool is_one_of_several);
int close_path(struct file *file, bool is_one_of_several);
/* Has an exit with status 0 remove the versions of ordinary files that closes have replaced. */
void remove_replaced_at_exit(void);
int finalize_stored(struct file *file);
int finalize_path(struct file *file);
/* The file may have been closed if these fail. */
int resize_path(struct file *file, MPI_Offset size);
int sync_path(struct file *file);
int delete_path(const char *path, MPI_Info info);
/* Around a call of MPI's on an ordinary path. If the first fails, that call must not be made, and the
 * caller sees to the error handler. `edit` is null for a read. */
int before_access(struct file *file, bool together, const struct edit *edit);
int after_change(struct file *file, int code);
int after_read(int code);
/* Follows after_change, for an independent nonblocking write of `count` of `type`. */
int after_start(struct file *file, int code, MPI_Count count, MPI_Datatype type,
                const MPI_Request *request);

/* The draft that this thread is having MPI open, or null, and whether that has been given /dev/null. */
extern _Thread_local const char *being_opened;
extern _Thread_local bool has_opened_nothing;

/* Whether MPI's `code`, with errno as MPI has left it, says that the file system has failed a change. */
bool tells_of_failure(int code);
/* The code that the program is to get for a change. MPI may give MPI_ERR_IO for a lack of room. */
int or_no_space(const struct file *file, int code);

/* repeated_writes.c */

/* A write to an ordinary path that is blocking or independent, at an offset or else at the rank's own
 * pointer. */
struct own_write {
    bool together, has_offset;
    MPI_Offset offset;
    MPI_Count count;
    MPI_Datatype type;
};
/* In place of before_access and after_change. */
int before_write(struct file *file, struct own_write *call, const struct edit *edit);
int after_write(struct file *file, const struct own_write *call, int code);

/* written_bytes.c */

enum pointer { NO_POINTER, OWN_POINTER, SHARED_POINTER, ORDERED_POINTER };
/* Where in its view a write lies. The offset is negative if that is not known. */
struct stretch {
    MPI_Offset offset;
    uint64_t length;
    enum pointer pointer;
};
/* Comes before a read or a write of an ordinary path. An ordered write is collective. */
struct stretch locate_transfer(struct file *file, bool writes, enum pointer pointer, MPI_Offset offset,
                               MPI_Count count, MPI_Datatype type);
/* Follows it, and passes its `code` on. */
int count_transfer(struct file *file, struct stretch stretch, int code);
/* Follows MPI_File_set_view, which has given `code`. */
int after_view(struct file *file, int code, MPI_Offset displacement, MPI_Datatype elementary,
               MPI_Datatype tile, const char *representation);

/* failed_writes.c */

/* Whether this thread is between before_write and after_write, and whether that write has failed. */
extern _Thread_local bool is_in_own_write, has_write_failed;

/* The draft that this thread is having MPI change, or null. */
extern _Thread_local struct watch *being_changed;
/* How much this thread has written during that change. */
extern _Thread_local uint64_t bytes_written;
/* Whether this thread is in one of the program's reads, whose failure loses nothing. */
extern _Thread_local bool is_in_read;
/* Whether it may be copying a file into its draft. Such a copy is read back as a whole. */
extern _Thread_local bool may_be_copying;
void start_watch(struct watch *watch);
void end_watch(struct watch *watch);
/* Counts the end of a nonblocking collective write, if the watch with this number still exists. */
void end_collective_write(uint64_t number);
/* After a call that has failed with errno, pauses and says whether to make it again. */
bool is_worth_repeating(int descriptor, int *pauses);

/* read_back.c */

/* What has become of a change. One that is MISSING can be made again. */
enum finding { DURABLE, MISSING, LOST };
struct iovec;
enum finding read_back(int reader, const struct iovec *parts, int count, off64_t at);
/* Follows a read of a draft that MPI makes in order to write. */
void note_read_for_write(const void *buffer, size_t length, off64_t at);
enum finding read_size_back(int reader, off64_t size);
/* Pauses, and says whether to make the change again. Sets errno unless it is durable. */
bool is_worth_making_again(enum finding finding, int *tries);

/* room.c */

/* Whether the job may have kept old versions, and whether this process is one of its ranks. */
extern _Atomic bool may_hold_room, is_rank;
/* Sets the first. */
void expect_old_versions(void);
bool is_regular(int descriptor);
/* These follow a call that has failed with errno. The second gives up room that the call has lacked. */
bool lacks_room(void);
bool has_freed_room(int descriptor);

/* exits.c */

/* Whether the process is in MPI_Abort, which may run exit handlers. */
extern _Atomic bool is_aborting;
/* Called at each open for writing. */
void watch_for_exit(void);
/* Has an exit with another status than 0 put the files in doubt whose last close may have been an exception's. */
void watch_for_error_exit(void);
/* A program is ENDING within MPI_Finalize, or an exit with status 0. Within any other exit it is FAILING. */
enum program_end { GOING_ON, ENDING, FAILING } program_end(void);

/* finalize.c */

/* The process that has started MPI, and not its child. */
extern _Atomic pid_t rank_process;
/* Between two looks at what other ranks do. `microseconds` begins at zero, and grows. */
void pause_in_mpi(int *microseconds);

/* job.c */

/* Called as soon as MPI has started. */
void enter_job(void);
/* Collective. A random name that the job's processes share, or zero if MPI cannot give them one. */
uint64_t job_name(MPI_Comm comm);
/* A random name that this process keeps. */
uint64_t process_name(void);
/* An open adds one before it asks for that name, and takes it off when it has one, fails or is closed. */
void count_nameless_open(int change);
/* The same for the deletion of a stored file. A meeting of the whole job waits for that to end. */
void count_nameless_deletion(int change);
/* Whether `comm` has every rank of MPI_COMM_WORLD. */
bool is_whole_job(MPI_Comm comm);
/* Whether all the ranks of `comm` were started together, and none by MPI_Comm_spawn. */
bool is_within_job(MPI_Comm comm);
/* Collective over a `comm` that is the whole job. From then on the job is known to have this library
 * on every rank. It also has a name, unless an open is counted that has none. */
void meet_whole_job(MPI_Comm comm);
bool has_met_whole_job(void);
/* Called once, in MPI_Finalize. Whether all ranks have this library. All that ask get the same answer. */
bool do_all_ranks_finalize_here(void);
/* Whether a no from that is certain. */
bool has_taken_census(void);
/* The name that srun gives the job, or zero. */
uint64_t step_name(void);
/* In a job that has not met, true for the rank that chose its name, or else for rank zero. */
bool speaks_for_job(void);

/* summary.c */
extern _Atomic bool has_matched;
enum fate { COMMITTED, WRITTEN_BY_MPI, WRITTEN_IN_PLACE, FATES };
uint64_t tally_of(const char *path);
void count_file(uint64_t tally, enum fate fate);
void print_summary(void);

/* errors.c */

/* Opens a stand-in, which has the default error handler for files. Gives MPI_FILE_NULL if it cannot
 * be made. */
MPI_File open_stand_in(void);
/* The stand-in may be null only if `class` is an error. */
int conclude_and_close(MPI_File stand_in, int class);
/* The stand-in whose handler that has called on this thread. The handler may try to close it too. */
extern _Thread_local MPI_File being_concluded;
/* For an error that has no open file: calls the default handler for files, or the given one. */
int fail_without_file(int class);
int fail_with_handler(MPI_Errhandler handler, int class);
/* A handler of the program's may throw, jump or close the file. So one that MPI calls during `call` is only
 * noted. It is called last, if that gives an error. Unless it `has_file`, it gets MPI_FILE_NULL. */
#define WITH_HANDLER_LAST(has_file, call)                                                         \
    ({                                                                                            \
        struct deferral outer = defer_handler(__builtin_frame_address(0));                        \
        int result_of_call = call;                                                                \
        end_deferral(outer, result_of_call, has_file);                                            \
    })
struct deferral {
    /* Of the call that defers, or null. */
    void *frame;
    MPI_File_errhandler_function *handler;
    /* As MPI has given it, which for a handler in Fortran is no MPI_File. */
    MPI_File file;
    /* The error for which MPI has called it, in its latest call. */
    int code;
};
struct deferral defer_handler(void *frame);
int end_deferral(struct deferral outer, int code, bool has_file);
/* Calls the handler that has been noted so far, and gives the code that the program is to get. */
int call_handler_now(int code);
/* Before this rank ends the job. Gives another the time to print the reason for their last error,
 * and the launcher the time to read what this one has printed. */
void await_reason(void);
/* MPI's class for what a function of core.h returned. */
int mpi_class(int outcome);
/* Has the error handler called, if `class` is an error, and gives it back. */
int conclude(MPI_File handle, int class);

/* Fills in the status of a transfer, unless it is ignored. */
void report(uint64_t moved, MPI_Status *status);
/* Starts a nonblocking collective call. */
int start_request(struct file *file, const struct call *call, MPI_Request *request);
/* Has the wait or test that ends this request of MPI's give `class`. */
void refuse_request(MPI_File file, MPI_Request request, int class);
/* Has the wait or test that ends this request of MPI's call end_collective_write. */
void follow_collective_write(const struct watch *watch, MPI_Request request);
/* Completes the requests of the calls that have ended. */
void complete_requests(void);
/* The numbers in a predefined type. */
void describe_fields(MPI_Datatype type, int combiner, int size, struct number fields[2]);
/* Zeroed, and never null: if even the reserve has no room for so little, that is fatal. */
void *allocate(size_t size);
/* The `lengths` are every rank's. */
void shim_gather_bytes(int comm, const void *mine, const int *lengths, void *all, bool to_all);
void take_hints(struct file *file, MPI_Info info);
/* keep_type gives a hold on a datatype that lasts after the application frees its own. copy_kept_type
 * gives a new datatype like the one that is held, and drop_type frees either. */
MPI_Datatype keep_type(MPI_Datatype datatype);
MPI_Datatype copy_kept_type(MPI_Datatype kept);
void drop_type(MPI_Datatype datatype);

/* callers.c */

/* The innermost place on the stack, from the return address `caller` on, that `is_wanted`, or null. That
 * is asked only where the stack passes into another program or library. */
void *find_caller(void *caller, bool is_wanted(void *place));
/* Whether two places are in the same program or library. */
bool is_same_object(const void *place, const void *other);
/* Whether `place` is in a library that was loaded before this one. */
bool may_be_profiler(void *place);
/* Whether this library has made the call that returns to `caller`, perhaps through profilers. */
bool is_own_call(const void *caller);
/* A program does not export the symbols of a static library, but lists them unless it has been stripped. */
void *find_in_program(const char *name);
/* A symbol of the program or library at `place`, or null. */
void *find_in_object(const void *place, const char *name);
/* A function of a library, which may be shared or static. */
struct function {
    const char *name;
    _Atomic bool is_looked_up;
    void *_Atomic in_program;
};
/* As find_in_program, but it looks only once. */
void *address_in_program(struct function *function);
/* Whether this thread is in a call of it. */
bool is_within(struct function *function);
bool is_within_any(struct function *functions, size_t count);
/* Whether `place` is in a shared library whose file's name begins with `name`. */
bool is_in_library(void *place, const char *name);
/* Whether `caller` is in HDF5's shared library. */
bool is_hdf5(void *caller);
/* Whether `place` is in that, or in a program or library that has HDF5 linked into it. */
bool contains_hdf5(void *place);

/* hidden_libraries.c */

/* The name of a library that lies on the stack, from `caller` on, without its symbols. Otherwise null. */
const char *find_hidden_library(void *caller);

/* refusals.c */

/* Collective, before the open of a file of Sheaf's. Gives the class with which that must fail, or success. */
int check_open(const struct file *file, MPI_Comm comm, const char *path);
/* Says whether this process has given up its last save of the file, without an error. */
void set_given_up(uint64_t identity, bool is_so);

/* hdf5_closes.c */

#define HDF5_SIGNATURE "\211HDF\r\n\032\n"
#define HDF5_SHUTDOWN_FLAG "H5_libterm_g"
/* Follows an open. */
void look_for_hdf5(struct file *file);
/* Whether the file's HDF5 is in H5close, or in what it does at a program's end. */
bool is_in_hdf5_shutdown(const struct file *file);
/* Whether this call may be H5Fcreate's, which has just opened the file. */
bool is_in_hdf5_create(const struct file *file, void *caller);
/* Collective, before a close. Whether H5close or the program's end has left the file unfinished, and if so, who is
 * closing it on this rank. Any file but HDF5's counts as finished. */
enum hdf5_close { FINISHED, UNFINISHED_BY_PROGRAM, UNFINISHED_BY_HDF5 };
enum hdf5_close judge_hdf5_close(struct file *file);
/* Before a close. Whether it is that of an H5Fcreate which is failing. */
bool is_refused_by_hdf5(const struct file *file);

/* hdf5_bookkeeping.c */

/* Whether a write has only what HDF5 writes at every close. */
bool is_hdf5_bookkeeping(const void *buffer, MPI_Count count, MPI_Datatype type);

/* library_syncs.c */

/* Whether this thread is in netCDF's open or create. */
bool is_in_netcdf_open(void);
/* Whether the sync that this thread is making is one for which the program has not asked. */
bool is_librarys_own_sync(struct file *file, void *caller);

/* flushes.c */

/* How many bytes a write has. If its arguments are bad, that is any number but zero. */
uint64_t length_of_write(MPI_Count count, MPI_Datatype type);
/* Before each write. */
void note_write(struct file *file, const void *buffer, MPI_Count count, MPI_Datatype type);
int sync_file(struct file *file, void *caller);
/* Before MPI_Finalize closes the file. Keeps that from committing it for a library's own sync. */
void discount_library_syncs(struct file *file);

/* wrong_mpi.c */

/* Ends the process if the `caller` of MPI_Init uses another kind of MPI than this library. */
void refuse_wrong_mpi(const void *caller);

/* next.c */

struct next {
    const char *name;
    void *_Atomic address;
};
void *find_next(struct next *next);

/* netcdf.c */

/* Whether a library is giving up a file that it has created. After an EARLY_ABORT, in the first define
 * mode, it deletes the file. A LATE_ABORT is only a close to it. */
enum abort { NO_ABORT, EARLY_ABORT, LATE_ABORT };
/* Before a close, for a netCDF-4 file. */
enum abort judge_netcdf_abort(const struct file *file);

/* pnetcdf.c and local_files.c */

/* Whether the program or library of `caller` has the library linked into it that has this `setting`. The
 * name of a setting is there even if the symbols have been stripped. */
bool is_linked_with(void *caller, const char *setting);
/* Set by ncmpi_create: whether the next stored file that this thread opens must be emptied, or must
 * not exist yet, besides what its mode says. */
enum creation { AS_THE_MODE_SAYS, EMPTIED, NEW };
extern _Thread_local enum creation next_creation;
extern _Thread_local enum pnetcdf_call { NO_CALL, OPENING, SYNCING, CLOSING } pnetcdf_call;
/* Whether this ncmpi_close has found writes pending. It drops them, closes the file, and only then fails. */
extern _Thread_local bool is_pnetcdf_dropping_requests;
/* Before a close. Sets that for the ncmpi_abort of a static PnetCDF. */
void look_for_static_abort(const struct file *file);
/* In each close, where `closed` is null for a file that is only MPI's. Keeps that mark from the next file. */
void forget_dropped_writes(const struct file *closed);
/* Whether a read that fails may lose bytes. To make room for a header PnetCDF writes what it reads, whatever the result. */
bool may_move_variables(const struct file *file);
/* A hint that means nothing, by which local_files.c sees that PnetCDF reads its hints. */
#define MARKING_HINT "sheaf_mark"
/* Whether an open with these hints is that of ncmpi_create or ncmpi_open, however that is linked. */
bool is_pnetcdf_opening(MPI_Info info);
/* Whether this thread is in ncmpi_create or ncmpi_open. */
bool is_in_pnetcdf_open(void);
/* The tally of the file that PnetCDF has just aborted on this thread, until it deletes it or frees its hints. */
extern _Thread_local uint64_t just_aborted;
extern _Thread_local MPI_Info hints_of_aborted;
/* Collective, before a close. */
enum abort judge_pnetcdf_abort(struct file *file);
/* The path of Sheaf's that this thread is having PnetCDF create, or null. */
extern _Thread_local const char *being_created;
/* If PnetCDF is about to create this path, leaves `clobber` to its open, and returns true. */
bool defer_clobber_in_create(const char *path, enum clobber clobber);
/* For a PnetCDF that reads a file's format by itself. False if the local file will do. Otherwise
 * `descriptor` is the result of its open. */
bool open_for_format(const char *path, int *descriptor);
/* After a call on `path` in `dir` has failed with errno: whether that is a stored file's. If so, the call is to be
 * made again, on the path that this leaves there. */
bool has_stand_in(int dir, const char **path, const void *caller);
struct found {
    mode_t mode;
    off_t size;
};
/* Gives the result of a stat of `path`, and corrects what that has `found`. It was `made_on` that or its stand-in. */
int follow_look(int dir, const char *path, const char *made_on, struct found *found, const void *caller);
/* Makes a call of a `function` like stat, whose arguments have `path` and `status`. The `prefix` is of that one's members. */
#define LOOK(function, dir, prefix, arguments) ({                                                 \
    const char *asked = path;                                                                     \
    const void *caller = __builtin_return_address(0);                                             \
    int result = NEXT(function) arguments;                                                        \
    if (result < 0 && has_stand_in(dir, &path, caller)) result = NEXT(function) arguments;        \
    if (result == 0) {                                                                            \
        struct found found = {status->prefix##mode, status->prefix##size};                        \
        result = follow_look(dir, asked, path, &found, caller);                                   \
        status->prefix##mode = found.mode, status->prefix##size = found.size;                     \
    }                                                                                             \
    path = asked, result;                                                                         \
})
/* Corrects the `result` of a call like access. */
int follow_access(int result, int dir, const char *path, int mode, const void *caller);
/* Whether the missing `path` is that of a stored file whose creation would begin empty. */
bool is_gone_for_creation(const char *path, const void *caller);
/* Follows the program's own unlink or rename of `path` in `dir`. */
void note_removal(int dir, const char *path);
/* The job's name if this process has learnt it, or zero. It calls no MPI, so any thread may ask. */
uint64_t known_job_name(void);
/* Aborts the job if the program has missed a stored file before MPI_Init. */
void check_early_looks(void);
/* Follows an open without MPI-IO, of `path` from the directory `dir`, which has given `descriptor`. The result may be
 * of a file that was not at the path. If the file is refused, nothing can be read by the result. */
int follow_plain_open(int descriptor, int dir, const char *path, int flags, const void *caller);
/* Comes before such an open. Unless this is negative, it is the result: an empty file would hide a restart. */
int open_before_creating(int dir, const char *path, int flags, const void *caller);
/* The same two, for a stream. */
FILE *guard_stream(FILE *stream, const char *path, const char *mode, const void *caller);
FILE *open_stream_before_creating(const char *path, const char *mode, const void *caller);
/* MPI's own open. If what any rank has opened `is_judged` and refused, all close it. The error has yet to be raised then. */
enum { REFUSED_BY_JUDGE = -1 };
int open_natively(MPI_Comm comm, const char *path, int mode, MPI_Info info, MPI_File *handle, bool is_judged);
/* Follows MPI_Init. */
void watch_for_outsiders(int rank, int ranks);
/* Whether an open with these flags gives a descriptor that other ranks' saves may have to know of, and the note of that. */
bool may_be_outsiders(int flags);
void note_outsider(int descriptor, const char *path);
/* Aborts the job if the program has opened such a file before MPI_Init. */
void check_early_reads(void);
/* Whether this thread may open a file through MPI. */
bool may_call_mpi(void);
/* Opens a stored file for reading, in place of one of PnetCDF's POSIX calls. */
int open_to_look(const char *path, MPI_File *handle);
/* Whether the path leads to a stored file that is known to exist. */
bool is_in_store(const char *path);
/* Whether this thread's open of a stored file has failed in place of such a call, which would call
 * no error handler. */
bool is_answer_for_pnetcdf(int class);
/* What PnetCDF has just been kept from doing to this path. Asking clears that record. */
enum clobber take_deferred_clobber(const char *path);

/* The function of this name that the program would have called without this library. The section lets
 * next.c find them all as this library is loaded, but another's constructor may call one before that. */
#define NEXT(function)                                                                            \
    ({                                                                                            \
        static struct next next __attribute__((section("sheaf_next"))) = {.name = #function};     \
        (__typeof__(function) *)(next.address ?: find_next(&next));                               \
    })

/* MPI's own function. */
#define NATIVE(name) NEXT(PMPI_##name)
/* Calls one of MPI's functions on files. MPICH 5 returns success after a program's handler, so this gives the error that the handler was to get. */
#define NATIVE_FILE(name, arguments) (forget_noted_error(), or_noted_error(NATIVE(File_##name) arguments))
void forget_noted_error(void);
int or_noted_error(int code);

/* Begins the definition of a function under both its names, MPI_name and PMPI_name. Open MPI's
 * Fortran bindings call only the second. */
#define EXPORT(name, parameters)                                                                  \
    int MPI_##name parameters __attribute__((alias("PMPI_" #name)));                              \
    int PMPI_##name parameters

/* Defines both names of a function that takes no file. Each is passed on as itself,
 * so that a profiler that comes later still sees the call. */
#define BOTH_NAMES(define, name, ...) define(MPI_##name, __VA_ARGS__) define(PMPI_##name, __VA_ARGS__)

/* Takes over a function with a `handle`. For a stored `file` it does `action`. For an ordinary path
 * it does `on_path`, and otherwise it calls MPI. */
#define TAKE_OVER_BOTH(name, parameters, arguments, action, on_path)                              \
    EXPORT(File_##name, parameters) {                                                             \
        struct file *file = find_file(handle);                                                    \
        if (!file) return NATIVE_FILE(name, arguments);                                           \
        return WITH_HANDLER_LAST(true, file->core ? conclude(handle, action) : on_path);          \
    }

/* For a function that touches no bytes of the file. */
#define TAKE_OVER(name, parameters, arguments, action)                                            \
    TAKE_OVER_BOTH(name, parameters, arguments, action, NATIVE_FILE(name, arguments))

#define EDIT(kind, amount) (&(struct edit){kind, amount})

/* Has MPI read an ordinary path, or else it `writes`, and makes this `edit`. */
#define ACCESS_PATH(name, arguments, writes, together, edit)                                      \
    ({                                                                                            \
        int refusal = before_access(file, together, writes ? edit : NULL);                        \
        refusal  ? conclude(file->handle, refusal)                                                \
        : writes ? after_change(file, NATIVE_FILE(name, arguments))                               \
                 : after_read(NATIVE_FILE(name, arguments));                                      \
    })

/* MPI 4 has a second function wherever there is a count, for counts past an int. */
#if MPI_VERSION >= 4
#define COUNTED(define, name, ...)                                                                \
    define(name, int, __VA_ARGS__) define(name##_c, MPI_Count, __VA_ARGS__)
#else
#define COUNTED(define, name, ...) define(name, int, __VA_ARGS__)
#endif

#endif
