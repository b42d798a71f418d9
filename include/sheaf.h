/* Sheaf: collective, crash-safe checkpoints for parallel programs.
 *
 * Joining, writing and reading are collective: every rank of the job makes the same call, and
 * every surviving rank gets the same status from it. One rank's bad argument fails the call on
 * all. A rank that cannot learn the outcome waits until it can, and says why on standard error.
 *
 * A job is used by one thread at a time, and not across fork(). The library never exits or aborts,
 * installs no signal handler, and prints nothing on standard output. Its functions may be called
 * from exit handlers and from destructors, those of thread-local objects included. If a signal has
 * interrupted a save or a load, another on that job is SHEAF_INVALID at once, as is sheaf_leave.
 *
 * All memory must be the host's. A list, a buffer or an array on a CUDA device is SHEAF_INVALID.
 */
#ifndef SHEAF_H
#define SHEAF_H

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#define SHEAF_OK 0
#define SHEAF_INVALID 1       /* overlap; a piece past file_size; ranks disagree; bad settings */
#define SHEAF_NOT_COMMITTED 2 /* no such checkpoint was committed */
#define SHEAF_EXPIRED 3       /* it was committed, and has since been reclaimed */
#define SHEAF_PEER_LOST 4     /* a rank died, or did not arrive in time; final for the job */
#define SHEAF_UNAVAILABLE 5   /* too few servers or aggregators; from sheaf_join, no catalog */
#define SHEAF_NO_SPACE 6      /* the servers' disks or the folder are full, or over quota */
#define SHEAF_CORRUPT 7       /* damaged beyond what redundancy can rebuild */
#define SHEAF_CONFLICT 8      /* the number is not above the newest, another job was first, or the file has gone back */
#define SHEAF_DENIED 9        /* wrong or missing key; no permission for the folder */
#define SHEAF_NO_MEMORY 10    /* no memory for a list of pieces or a buffer; a smaller call may work */

typedef struct sheaf_job sheaf_job;

/* A range of bytes of the file. Its length may be zero, or many gigabytes. */
typedef struct {
    uint64_t offset, length;
} sheaf_piece;

/* Joins the job, and waits for all its ranks. On failure *job is NULL.
 *
 * Reads SHEAF_STORE or SHEAF_CLUSTER, and SHEAF_JOB, SHEAF_RANK, SHEAF_SIZE and SHEAF_NODE. Under
 * srun or mpiexec the first is enough. SHEAF_INTERFACE chooses the network, such as "ib0".
 * SHEAF_SILENCE (20) and SHEAF_LATENESS (600) are the seconds for which a rank may be silent, and
 * may be late for a call. SHEAF_LOG is a level, such as "info". */
int sheaf_join(sheaf_job **job);

/* As sheaf_join, for `size` of the launched processes that form a job of their own, such as one
 * component of a coupled model. They give the same `name`, and each its own `rank`, from 0.
 *
 * The name need only differ from those of other parts of the same launch: the launcher's name for
 * the run, with any SHEAF_JOB, is put before it, unless it starts with a slash. A process may be in
 * several jobs. With MPI, sheaf_join_comm in sheaf_mpi.h fills all this in. */
int sheaf_join_as(const char *name, int rank, int size, sheaf_job **job);

/* Saves one checkpoint of `file`, a name of up to 1,024 bytes of UTF-8.
 *
 * `buffer` holds this rank's `count` pieces back to back, in the order listed. They need not be
 * sorted, and there may be none, but no two pieces of the job may overlap. Bytes that no rank
 * declares keep the values that they had in the previous checkpoint, or are zero.
 *
 * Checkpoints are numbered from 1 to 2^63 - 1, so that a negative number is SHEAF_INVALID. Each is
 * higher than the file's newest. `file_size` is at most 2^60.
 *
 * When any rank sees SHEAF_OK the checkpoint is committed and durable. After any other status it
 * is not committed, never will be, and its number may be tried again. */
int sheaf_write_all(sheaf_job *job, const char *file, uint64_t checkpoint, uint64_t file_size,
                    const sheaf_piece *pieces, size_t count, const void *buffer);

/* Reads pieces, which may overlap, of one checkpoint into `buffer`, back to back.
 *
 * If *checkpoint is 0, reads the newest, the same on all ranks, and stores its number there. After
 * a failure parts of the buffer may have been overwritten, and none of it may be used. It is never
 * touched once the call has returned. */
int sheaf_read_all(sheaf_job *job, const char *file, uint64_t *checkpoint,
                   const sheaf_piece *pieces, size_t count, void *buffer);

#define SHEAF_MAX_AXES 8

/* The types of cells. A complex number is a pair, with its real part first. A SHEAF_BOOL is one
 * byte, 0 or 1. Texts of a fixed length are an array of SHEAF_CHAR whose fastest axis is that length. */
enum {
    SHEAF_INT8 = 1, SHEAF_INT16, SHEAF_INT32, SHEAF_INT64,
    SHEAF_UINT8, SHEAF_UINT16, SHEAF_UINT32, SHEAF_UINT64,
    SHEAF_FLOAT32, SHEAF_FLOAT64, SHEAF_COMPLEX64, SHEAF_COMPLEX128,
    SHEAF_CHAR, SHEAF_BOOL, SHEAF_FLOAT16, SHEAF_BFLOAT16, SHEAF_FLOAT8_E4M3FN, SHEAF_FLOAT8_E5M2
};

/* Whether the last index varies fastest, or the first. */
enum { SHEAF_ORDER_C, SHEAF_ORDER_FORTRAN };

/* This rank's block of one array. Members that are left zero mean C order and no halo.
 *
 * `data` is dense, with halo_before + count + halo_after cells along each axis. The halo is neither
 * saved nor loaded. A list of these is a layout: declare it once, and pass it to every call. */
typedef struct {
    const char *name; /* 1 to 255 bytes of UTF-8 */
    void *data;
    int type, order;
    int axes;       /* 0 for a scalar, which is always replicated */
    int replicated; /* if not 0, each rank that lists the array holds all of it, alike */
    uint64_t shape[SHEAF_MAX_AXES];                        /* of the whole array */
    uint64_t start[SHEAF_MAX_AXES], count[SHEAF_MAX_AXES]; /* from 0; unused if replicated */
    uint64_t halo_before[SHEAF_MAX_AXES], halo_after[SHEAF_MAX_AXES];
    /* For bindings. If not NULL, the call fails on all ranks with this text. It is SHEAF_INVALID,
     * unless `type` is -SHEAF_NO_MEMORY. */
    const char *refusal;
} sheaf_array;

/* Which cells of an unstructured mesh this rank holds, by their ids. 0 is no map. */
typedef uint64_t sheaf_map;

/* Makes a map of `count` ids, in the order of this rank's memory. This is not collective.
 *
 * Ids count from 0. A negative one marks padding, which is neither saved nor loaded. A save takes
 * the first `owned` cells, and a load fills all, so the rest can be ghosts. Any number of arrays
 * share one map. An id that is out of range, or owned twice, fails the save on all ranks. */
int sheaf_map_new(const int64_t *ids, size_t count, size_t owned, sheaf_map *map);

/* A save that has begun keeps what it needs of the map. 0 is allowed. */
void sheaf_map_free(sheaf_map map);

#define SHEAF_MAPPED UINT64_C(0x80000000006d6170)

/* Says that this rank holds `array` by `map`, whose ids count through `axes` adjacent axes from
 * `axis` on, in the array's order. `data` then has one axis, as long as the map, in their place,
 * and the whole of every other axis, with no halo. Such an array inherits nothing. However an array
 * was saved, it loads by any map or block. */
static inline void sheaf_array_by_map(sheaf_array *array, sheaf_map map, int axis, int axes) {
    if (axis < 0 || axes < 1 || axes > array->axes - axis || array->axes > SHEAF_MAX_AXES) {
        array->refusal = "does not have the axes that its map is for";
        return;
    }
    array->replicated = 0;
    for (int each = 0; each < array->axes; each++) {
        int is_mapped = each >= axis && each < axis + axes;
        array->start[each] = is_mapped ? map : 0;
        array->count[each] = is_mapped ? SHEAF_MAPPED : array->shape[each];
    }
}

/* Saves a checkpoint of arrays, with their names, types and shapes, as sheaf_write_all does pieces.
 *
 * A rank lists only the arrays that it has, and may list several blocks of one. The checkpoint has
 * all that any rank lists, and ranks that list the same one must agree on it.
 *
 * If every rank lists an array, if only with a count of 0, then cells that none holds keep their
 * values if the previous checkpoint had the same arrays. A cell that no save has held has the
 * array's _FillValue attribute, or is zero. An array that some rank omits inherits nothing. It must
 * be covered by the others, or have a _FillValue.
 *
 * A replicated array whose bytes differ between ranks is SHEAF_INVALID. */
int sheaf_save(sheaf_job *job, const char *file, uint64_t checkpoint, const sheaf_array *arrays,
               size_t count);

/* Loads blocks of arrays by name, as sheaf_read_all does pieces, however they were split before.
 *
 * Ranks may ask for different arrays, and for the same cells. If a name, type, order or shape is
 * not that of the checkpoint, or two of a rank's blocks share the memory of a cell, all get
 * SHEAF_INVALID and no memory is touched. If the newest expires during the load, the next is loaded.
 * If that does not fit, or there is none, all get SHEAF_EXPIRED. */
int sheaf_load(sheaf_job *job, const char *file, uint64_t *checkpoint, const sheaf_array *arrays,
               size_t count);

/* Loads the newest checkpoint that is whole, as sheaf_load or sheaf_read_all does, and stores its
 * number at *checkpoint. If the file has none at all, that is 0, with SHEAF_OK and no memory touched.
 *
 * It passes over only checkpoints that give SHEAF_CORRUPT, and logs each. If none is whole, it gives
 * SHEAF_CORRUPT. It changes nothing. This job's first save of the file sets aside what was passed
 * over, so that those numbers can be used again. That is freed only when a save lacks room. */
int sheaf_resume(sheaf_job *job, const char *file, uint64_t *checkpoint, const sheaf_array *arrays,
                 size_t count);
int sheaf_resume_pieces(sheaf_job *job, const char *file, uint64_t *checkpoint,
                        const sheaf_piece *pieces, size_t count, void *buffer);

/* The numbers of the checkpoints that `file` keeps, the oldest first. This is collective.
 *
 * *count says for how many there is room, and is set to how many there are, which may be 0. With
 * NULL for `numbers`, only *count is set. If they do not fit on some rank, all get SHEAF_INVALID. */
int sheaf_checkpoints(sheaf_job *job, const char *file, uint64_t *numbers, size_t *count);

/* Finds a checkpoint, or the newest if *checkpoint is 0, and reads none of its cells. This is
 * collective. It stores the number, and at `arrays`, unless that is NULL, how many arrays it has. */
int sheaf_find(sheaf_job *job, const char *file, uint64_t *checkpoint, size_t *arrays);

/* Describes an array, counted from 0, of the checkpoint that the last sheaf_find has found. This is
 * not collective. It sets name, type, order, axes and shape, makes `count` the shape, and all else
 * zero. The name is valid until the job's next sheaf_find, or until it is left. */
int sheaf_inquire(sheaf_job *job, size_t index, sheaf_array *array);

/* These three are collective. Each takes effect if and only if it succeeds, and may be repeated.
 *
 * sheaf_go_back removes the checkpoints above this one, whose numbers can then be used again. It
 * removes nothing if this one is damaged, or with SHEAF_CONFLICT if a later one is pinned by hand.
 * A pinned checkpoint neither expires nor counts as one of those that the file keeps. */
int sheaf_go_back(sheaf_job *job, const char *file, uint64_t checkpoint);
int sheaf_pin(sheaf_job *job, const char *file, uint64_t checkpoint);
int sheaf_unpin(sheaf_job *job, const char *file, uint64_t checkpoint);

/* What a save in the background reads from. */
enum {
    SHEAF_LEND,    /* the caller's own memory, which must not change until the save has ended */
    SHEAF_SNAPSHOT /* a copy of it, in memory that the job keeps for the next time */
};

/* Begin sheaf_save or sheaf_write_all in the background. That save's error, or its success, comes
 * from sheaf_wait. Any other collective call, another begin included, first waits for it to end.
 *
 * A begin returns the failure of the save that began before it, if nobody has waited for that. The
 * new save has begun all the same, and its memory stays lent. */
int sheaf_begin_save(sheaf_job *job, const char *file, uint64_t checkpoint,
                     const sheaf_array *arrays, size_t count, int mode);
int sheaf_begin_write(sheaf_job *job, const char *file, uint64_t checkpoint, uint64_t file_size,
                      const sheaf_piece *pieces, size_t count, const void *buffer, int mode);

/* The names of one array's axes, in the order of its shape. Axes that have the same name, in any
 * array, must have the same length. */
typedef struct {
    const char *array;
    const char *names[SHEAF_MAX_AXES]; /* one for each axis, and NULL after those */
} sheaf_dimensions;

/* The type of an attribute that is a terminated string of UTF-8. */
enum { SHEAF_TEXT = 100 };

/* An attribute, such as an array's units or the model's time. Integers are stored as int64_t, and
 * floats as double. */
typedef struct {
    const char *array; /* the array that it belongs to, or NULL for the checkpoint */
    const char *name;  /* 1 to 255 bytes of UTF-8; of two with one name, the later counts */
    int type;          /* SHEAF_TEXT, a type of integers, SHEAF_FLOAT32 or SHEAF_FLOAT64 */
    const void *value;
    size_t count; /* how many numbers there are; 0 means 1 */
} sheaf_attribute;

/* Declare this once, like a layout. Each save copies the current values that it points at. */
typedef struct {
    const sheaf_dimensions *dimensions;
    size_t dimension_count;
    const sheaf_attribute *attributes;
    size_t attribute_count;
} sheaf_metadata;

/* As sheaf_save and sheaf_begin_save, with dimension names and attributes, or none if `metadata` is
 * NULL. The checkpoint has all that any rank gives. Ranks that give the same one must agree, or all
 * get SHEAF_INVALID. Metadata is not inherited from the previous checkpoint. */
int sheaf_save_with(sheaf_job *job, const char *file, uint64_t checkpoint,
                    const sheaf_array *arrays, size_t count, const sheaf_metadata *metadata);
int sheaf_begin_save_with(sheaf_job *job, const char *file, uint64_t checkpoint,
                          const sheaf_array *arrays, size_t count, const sheaf_metadata *metadata,
                          int mode);

/* An attribute, or the name of an axis (from 0), in the checkpoint that the last sheaf_load read.
 * That load need not have asked for the array. These are not collective.
 *
 * `type` is SHEAF_TEXT, SHEAF_INT64, or SHEAF_FLOAT64, which takes integers too. *count says for how
 * many numbers or bytes there is room, and is set to how many there are, a text's terminator
 * included. With NULL for `value` or `name`, only *count is set. SHEAF_INVALID if there is no such
 * thing, it has another type, or it does not fit. */
int sheaf_get_attribute(sheaf_job *job, const char *array, const char *name, int type, void *value,
                        size_t *count);
int sheaf_get_dimension(sheaf_job *job, const char *array, int axis, char *name, size_t *count);

/* 1 if sheaf_wait would return at once, and otherwise 0. Another rank may not know yet. */
int sheaf_test(sheaf_job *job);

/* Waits for the save that began last, and gives its status, as often as it is asked. Not
 * collective. SHEAF_INVALID if none has begun. */
int sheaf_wait(sheaf_job *job);

/* Sets *stop to 1 on all ranks if any rank's flag is not zero, or if the time until SHEAF_DEADLINE or
 * SLURM_JOB_END_TIME allows only one more save and one more gap between these calls. Otherwise to 0.
 * Collective, and quick: it does not wait for a save in the background. After an error *stop is 1.
 * If a rank is lost, all others get SHEAF_PEER_LOST from one call, which may be the next. */
int sheaf_should_stop(sheaf_job *job, int flag, int *stop);

/* Leaves the job and frees it. Takes a few seconds at most, once any save in the background has
 * ended. Returns that save's failure, if nobody has waited for it. NULL is allowed. */
int sheaf_leave(sheaf_job *job);

/* This process's rank, and how many ranks there are. */
int sheaf_rank(const sheaf_job *job);
int sheaf_size(const sheaf_job *job);

/* The release, the commit and a digest of the sources: "0.3.0+5ba9d2ef.3fa1c2d4". The text is static. */
const char *sheaf_version(void);

/* What a status means. The text is static. */
const char *sheaf_strerror(int status);

/* What exactly went wrong in this thread's last call: "rank 17's piece at 4096+512 overlaps rank
 * 3's at 4000+200". Empty after a success, and valid until the thread's next call. */
const char *sheaf_last_error(void);

#ifdef __cplusplus
}
#endif

#endif
