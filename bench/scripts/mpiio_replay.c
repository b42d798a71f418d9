/*
 * Saves a workload folder with standard MPI-IO, checks every byte, and prints one line of JSON.
 *
 *   mpiexec -n RANKS mpiio_replay WORKLOAD FILE[,FILE...] SAVES LIMIT MODE [HINT=VALUE ...]
 *
 * Several FILEs are one file as different mounts show it. The ranks fill them in order. The MODE
 * "new" writes each checkpoint to a new file. "overwrite" writes over one that is already in the
 * page cache, which is faster and is not a safe checkpoint. "keep" is "new", but leaves the last
 * file behind. "restart" saves nothing, and times MPI_File_read_all of the checkpoint that "keep" left.
 *
 * A save is timed as Sheaf's is, from the last rank's entry to the last rank's return. It covers
 * opening, setting the view, MPI_File_write_all, MPI_File_sync and closing. A view must ascend, so
 * the pieces are sorted and the datatypes are built beforehand, which is not timed. A save that
 * lasts LIMIT seconds is given up, and the output is "too slow".
 */
#define _POSIX_C_SOURCE 200809L
#include <limits.h>
#include <mpi.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

typedef struct {
    uint64_t offset, length;
    uint64_t position; /* in the buffer */
} piece;

typedef struct {
    piece *pieces; /* sorted by offset */
    size_t count;
    uint64_t bytes;
    unsigned char *buffer;
    MPI_Datatype in_file, in_buffer;
} share;

static void require(int condition, const char *complaint) {
    if (condition) return;
    fprintf(stderr, "mpiio_replay: %s\n", complaint);
    MPI_Abort(MPI_COMM_WORLD, 1);
}

static void *allocate(size_t bytes) {
    void *memory = malloc(bytes + 1);
    require(memory != NULL, "out of memory");
    return memory;
}

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_REALTIME, &time);
    return (double)time.tv_sec + (double)time.tv_nsec / 1e9;
}

static double latest(double time) {
    MPI_Allreduce(MPI_IN_PLACE, &time, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
    return time;
}

static uint64_t scramble(uint64_t value) {
    value += 0x9e3779b97f4a7c15;
    value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
    value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
    return value ^ (value >> 31);
}

/* The same bytes as `sheaf bench` saves. */
static void fill(const share *share, uint64_t checkpoint, unsigned char *buffer) {
    uint64_t key = scramble(checkpoint), word = 0;
    for (const piece *p = share->pieces; p < share->pieces + share->count; p++) {
        for (uint64_t i = 0, at = p->offset; i < p->length; i++, at++) {
            if (i == 0 || at % 8 == 0) word = scramble(key + at / 8);
            buffer[p->position + i] = (unsigned char)(word >> (at % 8 * 8));
        }
    }
}

static int by_offset(const void *left, const void *right) {
    uint64_t a = ((const piece *)left)->offset, b = ((const piece *)right)->offset;
    return (a > b) - (a < b);
}

/* Opens a rank's list, or returns NULL if the workload has no such rank. */
static FILE *open_list(const char *workload, int rank) {
    char path[4096];
    snprintf(path, sizeof path, "%s/rank-%d.pieces", workload, rank);
    return fopen(path, "rb");
}

/* Assumes a little-endian machine. */
static void read_pieces(share *share, FILE *list) {
    fseek(list, 0, SEEK_END);
    share->pieces = allocate((size_t)ftell(list) / 16 * sizeof(piece));
    rewind(list);
    for (uint64_t pair[2]; fread(pair, sizeof pair, 1, list) == 1; share->bytes += pair[1])
        if (pair[1] > 0) share->pieces[share->count++] = (piece){pair[0], pair[1], share->bytes};
    require(share->bytes <= INT_MAX, "a rank has more than 2 GiB");
    qsort(share->pieces, share->count, sizeof(piece), by_offset);
}

/* The pieces as they lie in the file or in the buffer. Neighbours are merged, so a buffer that is
 * in file order is contiguous to MPI. */
static MPI_Datatype layout(const share *share, int in_file) {
    int *lengths = allocate(share->count * sizeof(int)), blocks = 0;
    MPI_Aint *starts = allocate(share->count * sizeof(MPI_Aint));
    for (const piece *p = share->pieces; p < share->pieces + share->count; p++) {
        MPI_Aint start = (MPI_Aint)(in_file ? p->offset : p->position);
        if (blocks == 0 || starts[blocks - 1] + lengths[blocks - 1] != start) {
            starts[blocks] = start;
            lengths[blocks++] = 0;
        }
        lengths[blocks - 1] += (int)p->length;
    }
    MPI_Datatype type;
    if (blocks == 0 || (blocks == 1 && !in_file))
        MPI_Type_contiguous(blocks == 0 ? 1 : lengths[0], MPI_BYTE, &type);
    else
        MPI_Type_create_hindexed(blocks, lengths, starts, MPI_BYTE, &type);
    MPI_Type_commit(&type);
    free(lengths);
    free(starts);
    return type;
}

static share load(const char *workload, int rank, int size) {
    share share = {0};
    FILE *list = open_list(workload, rank);
    require(list && !open_list(workload, size), "the workload is for another number of ranks");
    read_pieces(&share, list);
    fclose(list);
    share.buffer = allocate(share.bytes);
    share.in_file = layout(&share, 1);
    share.in_buffer = layout(&share, 0);
    return share;
}

static MPI_File open_view(const share *share, const char *path, int mode, MPI_Info hints) {
    MPI_File file;
    MPI_File_open(MPI_COMM_WORLD, path, mode, hints, &file);
    MPI_File_set_view(file, 0, MPI_BYTE, share->in_file, "native", hints);
    return file;
}

static void give_up(int signal) {
    static const char verdict[] = "too slow\n";
    if (write(STDOUT_FILENO, verdict, sizeof verdict - 1) < 0) perror("mpiio_replay");
    _exit(signal);
}

/* A `limit` of zero is none. */
static double save(const share *share, const char *path, uint64_t checkpoint, MPI_Info hints,
                   unsigned limit) {
    fill(share, checkpoint, share->buffer);
    MPI_Barrier(MPI_COMM_WORLD);
    double entry = now();
    alarm(limit);
    MPI_File file = open_view(share, path, MPI_MODE_CREATE | MPI_MODE_RDWR, hints);
    MPI_File_write_all(file, share->buffer, share->count > 0, share->in_buffer, MPI_STATUS_IGNORE);
    MPI_File_sync(file);
    MPI_File_close(&file);
    double exit = now();
    alarm(0);
    return latest(exit) - latest(entry);
}

static double restart(const share *share, const char *path, uint64_t checkpoint, MPI_Info hints,
                      unsigned limit) {
    memset(share->buffer, 0xa5, share->bytes);
    MPI_Barrier(MPI_COMM_WORLD);
    double entry = now();
    alarm(limit);
    MPI_File file = open_view(share, path, MPI_MODE_RDONLY, hints);
    MPI_File_read_all(file, share->buffer, share->count > 0, share->in_buffer, MPI_STATUS_IGNORE);
    MPI_File_close(&file);
    double exit = now();
    alarm(0);
    double seconds = latest(exit) - latest(entry);
    unsigned char *expected = allocate(share->bytes);
    fill(share, checkpoint, expected);
    require(memcmp(expected, share->buffer, share->bytes) == 0, "WRONG BYTE");
    free(expected);
    return seconds;
}

/* Reads past MPI, so that a library cannot hide a mistake by making it twice. */
static void check(const share *share, const char *path) {
    FILE *file = fopen(path, "rb");
    unsigned char *found = allocate(share->bytes);
    require(file != NULL, "cannot open the file");
    for (const piece *p = share->pieces; p < share->pieces + share->count; p++) {
        fseeko(file, (off_t)p->offset, SEEK_SET);
        require(fread(found + p->position, p->length, 1, file) == 1, "the file is too short");
    }
    require(memcmp(found, share->buffer, share->bytes) == 0, "WRONG BYTE");
    fclose(file);
    free(found);
}

static MPI_Info parse_hints(char **words) {
    MPI_Info hints;
    MPI_Info_create(&hints);
    for (; *words; words++) {
        char *equals = strchr(*words, '=');
        require(equals != NULL, "a hint must be NAME=VALUE");
        *equals = '\0';
        MPI_Info_set(hints, *words, equals + 1);
    }
    return hints;
}

static void discard(const char *path, int rank) {
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) remove(path);
}

/* This rank's among `paths`, which are separated by commas. */
static const char *own_path(char *paths, int rank, int size) {
    int count = 1;
    for (const char *c = paths; *c; c++) count += *c == ',';
    const char *path = strtok(paths, ",");
    for (int skipped = 0; skipped < rank * count / size; skipped++) path = strtok(NULL, ",");
    require(path != NULL, "a FILE is empty");
    return path;
}

int main(int argc, char **argv) {
    int rank, size;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
    require(argc >= 6, "usage: mpiio_replay WORKLOAD FILE SAVES LIMIT MODE [HINT=VALUE ...]");
    const char *path = own_path(argv[2], rank, size), *mode = argv[5];
    int saves = atoi(argv[3]), limit = atoi(argv[4]), overwrite = !strcmp(mode, "overwrite");
    int keep = !strcmp(mode, "keep"), only_restart = !strcmp(mode, "restart");
    require(saves > 0 && limit > 0, "SAVES and LIMIT must be positive");
    require(overwrite || keep || only_restart || !strcmp(mode, "new"), "no such MODE");
    signal(SIGALRM, give_up);
    MPI_Info hints = parse_hints(argv + 6);
    share share = load(argv[1], rank, size);

    double *seconds = allocate((size_t)saves * sizeof(double));
    if (only_restart) {
        seconds[0] = restart(&share, path, (uint64_t)saves, hints, (unsigned)limit);
        saves = 1;
    } else {
        if (overwrite) save(&share, path, 0, hints, 0);
        for (int i = 0; i < saves; i++) {
            if (!overwrite) discard(path, rank);
            seconds[i] = save(&share, path, (uint64_t)i + 1, hints, (unsigned)limit);
        }
        check(&share, path);
        if (!keep) discard(path, rank);
    }

    uint64_t bytes;
    MPI_Reduce(&share.bytes, &bytes, 1, MPI_UINT64_T, MPI_SUM, 0, MPI_COMM_WORLD);
    if (rank == 0) {
        printf("{\"bytes\": %llu, \"seconds\": [", (unsigned long long)bytes);
        for (int i = 0; i < saves; i++) printf("%s%.6f", i ? ", " : "", seconds[i]);
        printf("]}\n");
    }
    MPI_Type_free(&share.in_file);
    MPI_Type_free(&share.in_buffer);
    return MPI_Finalize();
}
