/* Where the shim meets src/routing.rs. The types of the crate sheaf-paths must agree too. */
#ifndef SHEAF_MPIIO_ROUTING_H
#define SHEAF_MPIIO_ROUTING_H

#include <stdbool.h>
#include <stdint.h>

#include "core.h"

struct route {
    enum { LEFT_TO_MPI, ORDINARY, STORED, REFUSED } kind;
    /* Of a stored file. */
    char name[1032];
    /* Whether SHEAF_UPDATES matches the file. */
    bool is_update;
};

/* Reads the settings, whose relative paths start at the present directory. */
void read_routes(void);
/* By this process's settings. It says why, if the path is refused. */
void find_route(const char *path, struct route *route);

struct path_handle;
struct path_alarm;
struct path_layout;
struct native_open;

enum clobber { NO_CLOBBER, TRUNCATE, REMOVE };

struct path_request {
    uint64_t job;
    bool is_whole_job, writes, creates, is_exclusive, deletes, is_written_by_mpi, is_opened_again;
    bool is_update, is_by_library, may_restart;
    bool needs_short_path;
    enum clobber clobber;
};

/* A call that may change a file. The `amount` is the length of a write, or else a size. */
struct edit {
    enum { WRITE, RESIZE, EXTEND } kind;
    uint64_t amount;
};

struct span {
    uint64_t view, start, end;
};

enum ending { COMMIT, WITH_OTHERS, DELETE, HAND_OVER, ABORT };

/* The functions that return an int give a number for mpi_class(). Those that take ranks are
 * collective. */

/* Opens through shim_open_native(). The handle stays null unless the file is open and protected. */
int path_open(struct comm ranks, const char *path, struct path_request request,
              struct native_open *native, struct path_handle **handle);
uint64_t path_draft(struct path_handle *handle);
/* MPI's descriptor, if the handle reads the file itself and is_opened_again. Otherwise -1. */
int path_version_being_read(struct path_handle *handle);
/* Whether MPI has opened the file itself, for writing. */
bool path_is_left_to_mpi(struct path_handle *handle);
/* Whether the draft has yet to take the file's name. All ranks get the same answer. */
bool path_awaits_rename(struct path_handle *handle);
bool path_has_changed(struct path_handle *handle);
/* Makes the close answer for the changes of a handle that has ended with HAND_OVER. */
void path_take_over_changes(struct path_handle *handle);
/* The draft as this node sees it. */
void path_identify(struct path_handle *handle, uint64_t *device, uint64_t *inode);
/* `ranks` is null in an independent call. `edit` is null for a read. */
int path_before(struct path_handle *handle, const struct comm *ranks, const struct edit *edit);
void path_after(struct path_handle *handle, bool was_refused, bool has_failed);
/* The same for a blocking write. `span` is null if it is not known. */
void path_after_write(struct path_handle *handle, const struct comm *ranks, const struct span *span,
                      bool was_refused, bool has_failed);
/* Where a view with gaps has its bytes. Null if that is not understood. */
struct path_layout *path_make_view(const struct wanted_view *wanted);
void path_free_view(struct path_layout *view);
/* Each follows a write. Without a `view`, its bytes are not known. */
void path_count_bytes(struct path_handle *handle, uint64_t start, uint64_t length);
void path_count_in_view(struct path_handle *handle, const struct path_layout *view, int64_t offset, uint64_t length);
/* Has a close that fails for a lost write give MPI_ERR_NO_SPACE. */
void path_note_lack_of_room(struct path_handle *handle);
void path_after_resize(struct path_handle *handle, struct comm ranks, bool is_empty);
bool path_begin_close(struct path_handle *handle, struct comm ranks, enum ending ending);
/* An alarm tells the job's other handles that the draft lacks a write. Unlike the handle, it may be
 * used in the middle of any call. */
struct path_alarm *path_make_alarm(struct path_handle *handle);
void path_raise_alarm(const struct path_alarm *alarm);
void path_free_alarm(struct path_alarm *alarm);
void path_keep_descriptor(struct path_handle *handle);
/* The descriptor through which changes must be read back until the handle ends, or zero. */
int path_reader(struct path_handle *handle);
/* Syncs this rank's changes. If that fails, so does the close. */
int path_sync(struct path_handle *handle);
int path_after_sync(struct path_handle *handle, struct comm ranks);
/* Follows the program's sync of another handle on the same draft. MPI must hold no write of this one's. */
void path_sync_beside(struct path_handle *handle, struct path_handle *synced);
/* Says that the close is to fail because the program has left its save unfinished. */
void path_leave_unfinished(struct path_handle *handle);
/* Has MPI_Finalize take this rank's changes for unsynced. */
void path_discount_syncs(struct path_handle *handle);
/* Frees the handle. Only the first rank is told what became of the file, but all are if an abort has left it torn. */
int path_end(struct path_handle *handle, struct comm ranks, enum ending ending,
             bool *has_committed, bool *has_written_in_place, bool *is_left_torn);
/* Tells the job's later writers of the readers that were opened before it had a name. */
void path_name_readers(uint64_t job);
/* Removes old versions from the disk of this open file. Says whether a write that found no room may now. */
bool path_free_room(int descriptor, bool is_rank);
/* Has all the ranks of the job agree on where they meet as they exit. */
void path_finalize(struct comm job);
/* Says that this process has finalized MPI, and is exiting with 0. */
void path_exit_with_success(void);
int path_delete(const char *path, uint64_t job, bool *had_draft);
/* What a rank is to find at a path: what it has found, nothing, another file, or one of a `size` that it cannot read. */
enum outcome { AS_FOUND, ABSENT, ELSEWHERE, UNREADABLE };
/* The other file is given to a look by its `path`, and to an open by a `descriptor`. */
struct answer {
    enum outcome outcome;
    int descriptor;
    uint64_t size;
    char path[4096];
};
/* Its `descriptor` is negative if it has found nothing. */
struct plain_open {
    int descriptor;
    bool may_restart, writes;
    uint64_t job;
    bool says_why;
};
void core_look_for_missing(const char *path, uint64_t job, bool is_creating, struct answer *answer);
void core_look_at_found(const char *path, uint64_t job, bool may_be_signpost, struct answer *answer);
void core_judge_open(const char *path, struct plain_open open, struct answer *answer);
/* Whether the descriptor has been noted for the job's other ranks. If so, its close must be reported. */
bool path_note_plain_writer(const char *path, int descriptor, bool is_first_rank, uint64_t job(void));
void path_note_plain_close(void);
void core_note_removal(const char *path);
void core_note_early_look(const char *path);
int core_check_early_looks(void);
void note_early_read(const char *path);
/* False if there is no more. */
bool take_early_read(char path[4096]);
/* Whether `path` has only the text that says where a stored file is. */
bool is_signpost(const char *path);
/* Whether the job has a draft of the file. Its name is asked for only if some job has one. */
bool path_is_open(const char *path, uint64_t job(void));
/* Whether the job's bytes of the file are in a draft, and if so the path of that. */
bool path_of_draft(const char *path, uint64_t job, char draft[4096]);
/* A number that is the same for all the spellings of the path. */
uint64_t path_identity(const char *path);
/* The length of the path's prefix for ROMIO, such as "lustre:", or zero. */
size_t path_driver_length(const char *path);

#endif
