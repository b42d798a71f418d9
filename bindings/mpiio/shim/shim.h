/* Taking over MPI's functions.
 *
 * The handle of a file in Sheaf is a real one of MPI's, a stand-in that is open on an empty file.
 * So Fortran's handles and error handlers work as they are. Every other function that takes a
 * handle must be taken over, or it would act on the stand-in. */
#ifndef SHEAF_MPIIO_SHIM_H
#define SHEAF_MPIIO_SHIM_H

#define _GNU_SOURCE
#include <dlfcn.h>
#include <mpi.h>

#include "core.h"

struct file {
    MPI_File handle;
    /* Null once MPI_Finalize has closed the file, with `final_class` as the result. */
    struct core_file *core;
    int final_class;
    MPI_Comm comm;
    int mode;
    /* Whether the file's ranks may publish together at a barrier. That is so if none has
     * MPI_THREAD_MULTIPLE, since no other call on the file can then race with the barrier. */
    bool has_collective_barriers;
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
/* Whether the path has the prefix, or is under SHEAF_PATHS. */
bool is_taken_over(const char *path);
/* Collective. A random name that the job's processes share, or zero if MPI cannot give them one. */
uint64_t job_name(MPI_Comm comm);
uint64_t random_name(void);
/* Whether `comm` has every rank of MPI_COMM_WORLD. */
bool is_whole_job(MPI_Comm comm);
/* Null unless the handle is that of an open file in Sheaf. */
struct file *find_file(MPI_File handle);
/* Closes the files that are still open, and commits those whose writes were all synced. */
void finalize_files(void);
/* MPI's class for what a function of core.h returned. */
int mpi_class(int outcome);
/* Has the error handler called, if `class` is an error, and gives it back. */
int conclude(MPI_File handle, int class);
/* Fills in the status of a transfer, unless it is ignored. */
void report(uint64_t moved, MPI_Status *status);
/* Starts a nonblocking collective call. */
int start_request(struct file *file, const struct call *call, MPI_Request *request);
/* Completes the requests of the calls that have ended. */
void complete_requests(void);
/* The numbers in a predefined type. */
void describe_fields(MPI_Datatype type, int combiner, int size, struct number fields[2]);
/* Zeroed, and never null: as in MPI itself, finding no memory for so little is fatal. */
void *allocate(size_t count, size_t size);
void take_hints(struct file *file, MPI_Info info);
/* keep_type gives a copy of a datatype that stays valid after the application frees its own.
 * drop_type frees that copy. */
MPI_Datatype keep_type(MPI_Datatype datatype);
void drop_type(MPI_Datatype datatype);

/* Set by ncmpi_create: whether the next file that this thread opens must be emptied, or must not
 * exist yet, besides what its mode says. */
enum creation { AS_THE_MODE_SAYS, EMPTIED, NEW };
extern _Thread_local enum creation next_creation;

/* The path as PnetCDF gives it to the operating system: what follows its first colon. */
const char *without_prefix(const char *path);
/* The file that this thread is having PnetCDF create, without any prefix, or null. */
extern _Thread_local const char *being_created;
/* Whether PnetCDF is about to create this path, and so must be kept from destroying it first. */
bool is_being_created(const char *path);
/* Whether a statically linked PnetCDF has just been kept from emptying this path. Asking clears
 * that record. */
bool take_deferred_truncation(const char *path);

/* The function of this name that the program would have called without this library. */
#define NEXT(function)                                                                            \
    ({                                                                                            \
        static __typeof__(function) *_Atomic next;                                                \
        if (!next) next = dlsym(RTLD_NEXT, #function);                                            \
        next;                                                                                     \
    })

/* MPI's own function. */
#define NATIVE(name) NEXT(PMPI_##name)

/* Begins the definition of a function under both its names, MPI_name and PMPI_name. Open MPI's
 * Fortran bindings call only the second. */
#define EXPORT(name, parameters)                                                                  \
    int MPI_##name parameters __attribute__((alias("PMPI_" #name)));                              \
    int PMPI_##name parameters

/* Defines both names of a function that takes no file. Each is passed on as itself,
 * so that a profiler that comes later still sees the call. */
#define BOTH_NAMES(define, name, ...) define(MPI_##name, __VA_ARGS__) define(PMPI_##name, __VA_ARGS__)

/* Takes over a function with a `handle`. If that is Sheaf's, `action` is done with its `file`. */
#define TAKE_OVER(name, parameters, arguments, action)                                            \
    EXPORT(File_##name, parameters) {                                                             \
        struct file *file = find_file(handle);                                                    \
        return file ? conclude(handle, action) : NATIVE(File_##name) arguments;                   \
    }

/* MPI 4 has a second function wherever there is a count, for counts past an int. */
#if MPI_VERSION >= 4
#define COUNTED(define, name, ...)                                                                \
    define(name, int, __VA_ARGS__) define(name##_c, MPI_Count, __VA_ARGS__)
#else
#define COUNTED(define, name, ...) define(name, int, __VA_ARGS__)
#endif

#endif
