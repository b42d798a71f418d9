/* Where the shim and the Rust crate meet: src/ffi.rs and the types that it names must agree. */
#ifndef SHEAF_MPIIO_CORE_H
#define SHEAF_MPIIO_CORE_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

struct core_file;
struct core_completion;

/* Communicators and datatypes are passed as Fortran's handles. */
struct comm {
    int handle;
    uint32_t rank, size;
};

struct mode {
    bool is_valid, reads, writes, create, exclusive, truncate, append, delete_on_close, sequential;
    bool is_hdf5, is_whole_job, is_update, is_pnetcdf;
    uint64_t job;
};

struct transfer {
    bool writes, together;
};

struct call {
    struct transfer transfer;
    /* Null if the call starts at a file pointer. */
    const int64_t *offset;
    bool is_shared;
    struct {
        const void *address;
        int64_t count;
        int datatype;
    } buffer;
};

enum representation { NATIVE_DATA, EXTERNAL32, UNKNOWN_REPRESENTATION };

struct wanted_view {
    int64_t displacement;
    bool is_at_shared_pointer;
    int elementary, tile;
    enum representation representation;
};

enum whence { FROM_START, FROM_POINTER, FROM_END, INVALID_WHENCE };

enum encoding { PLAIN, SIGNED, X87, UNKNOWN_ENCODING };

struct number {
    uint8_t encoding, native, external;
};

enum constructor {
    UNKNOWN,
    PREDEFINED,
    DUPLICATE,
    RESIZED,
    CONTIGUOUS,
    VECTOR,
    BYTE_VECTOR,
    INDEXED,
    BYTE_INDEXED,
    INDEXED_BLOCK,
    BYTE_INDEXED_BLOCK,
    STRUCT,
    SUBARRAY,
    DISTRIBUTED_ARRAY,
    TOO_LARGE,
};

struct description {
    enum constructor constructor;
    int64_t size, extent, true_extent;
    int64_t *numbers;
    size_t number_count;
    int *parts;
    size_t part_count;
    struct number fields[2];
    bool marks_bounds[2];
};

/* The functions that return an int give zero for success, or else a number that mpi_class() turns
 * into MPI's error class. */
int core_open(struct comm comm, const char *path, struct mode mode, struct core_file *common,
              struct core_file **file);
/* A close that `leaves_commit_to_another` commits nothing if another handle of all the open's ranks
 * shares its writes: the thread's next close then commits them, or reports their loss. Both functions
 * say, on every rank of the handle, whether they have committed a change. */
int core_close(struct core_file *file, bool leaves_commit_to_another, bool *has_committed);
int core_finalize(struct core_file *file, bool *has_committed);
/* A close that fails if it has anything to commit, and saves that as the file NAME.incomplete. */
int core_close_unfinished(struct core_file *file, bool passes_for_saved);
/* Makes the close fail on all ranks, if it has anything to commit. It is not collective. */
void core_abandon(struct core_file *file);
/* A close that succeeds and commits nothing. Nor can the job's other handles commit the draft afterwards. */
int core_abort(struct core_file *file);
/* MPI_Finalize calls the first for all files, and then closes each once the second gives false. */
void core_announce_end(struct core_file *file);
bool core_must_wait_to_end(struct core_file *file);
void core_finish(void);
/* Collective, in MPI_Finalize. Lets ending_with_success wait for the other ranks of the `job`. */
void ending_prepare(struct comm job);
/* In its place if a collective call could hang. The ranks of the job of this `name` then call the second after
 * MPI_Finalize. */
void ending_prepare_alone(struct comm job, uint64_t name, bool may_all_have_layer);
void ending_meet(void);
/* Says that this process has finalized MPI, and is exiting with 0. */
void ending_with_success(void);
/* Says that it is exiting with another status, or is aborting the job. */
void ending_with_error(void);
/* Says that this `job` has renamed a file to `path`. */
void ending_by_rename(const char *path, uint64_t job);
/* Removes what is kept of a directory's removed files, if nothing else is in it, and says whether it has. */
bool ending_of_directory(const char *path);
/* For a thread of the shim's. The program's thread-local data could fill a stack of the usual size. */
size_t core_stack_size(void);
/* MPI_Finalize closes the files in the order of these numbers, the oldest first among equals. */
uint64_t core_draft(struct core_file *file);
int core_delete(const char *path, uint64_t job);
/* Every rank calls this before a job that has used files without a name takes one. */
int core_note_under_name(uint64_t job);
int core_transfer(struct core_file *file, const struct call *call, uint64_t *moved);
int core_start(struct core_file *file, const struct call *call, struct core_completion **completion);
/* Ends the calls that wait only for MPI. It calls MPI. */
void core_make_progress(void);
bool core_has_ended(struct core_completion *completion);
/* Frees the completion. */
int core_result(struct core_completion *completion, uint64_t *moved);
int core_set_view(struct core_file *file, const struct wanted_view *wanted, int64_t *displacement);
int core_type_extent(struct core_file *file, int datatype, int64_t *extent);
int core_set_atomic(struct core_file *file, bool is_atomic);
bool core_is_atomic(struct core_file *file);
int core_seek(struct core_file *file, int64_t offset, enum whence whence);
int core_seek_shared(struct core_file *file, int64_t offset, enum whence whence);
int core_shared_position(struct core_file *file, int64_t *position);
int64_t core_position(struct core_file *file);
int core_byte_offset(struct core_file *file, int64_t offset, int64_t *byte);
int core_size(struct core_file *file, int64_t *size);
bool core_has_lost_size(struct core_file *file);
int core_resize(struct core_file *file, int64_t size, bool only_grows);
int core_sync(struct core_file *file);
/* Has MPI_Finalize take this rank's changes for unsynced. */
void core_discount_syncs(struct core_file *file);
int core_publish(struct core_file *file, bool together);
/* Before and after a barrier with ranks that lack this handle, which has so many `ranks`. */
void core_meet_outsiders(struct core_file *file, uint32_t ranks);
/* Follows core_publish, before a barrier that some ranks of the open may not be in. */
void core_tell_absent_ranks(struct core_file *file);
uint64_t core_capacity(struct core_file *file, const uint64_t *wanted);

#endif
