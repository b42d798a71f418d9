/* One rank of an MPI job. It takes commands from the socket REVIEW_SOCKET, one a line, and answers each
 * with "ERROR COUNT CRC BEGAN ENDED". A write takes its bytes from the file REVIEW_POOL, at `seed`. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <time.h>
#include <unistd.h>
#include <zlib.h>
#ifdef LIBRARIES
#include <hdf5.h>
#include <pnetcdf.h>
#endif

#define IS(a, b) (strcmp(a, b) == 0)
enum { UNTOUCHED = 0xA5 };
static int rank, size, started;
static const unsigned char *pool;
static MPI_File files[8];
static MPI_Comm half;
static long count, crc;
static struct call { MPI_Request request; unsigned char *buffer; int reads; } calls[64];

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec * 1e-9;
}

static const char *name_of(int code) {
    int class;
    if (code <= 0) return code ? "LIBRARY" : "OK";
    MPI_Error_class(code, &class);
    return class == MPI_ERR_FILE_IN_USE ? "IN_USE" : class == MPI_ERR_NO_SPACE ? "NO_SPACE"
         : class == MPI_ERR_NO_SUCH_FILE ? "NO_FILE" : class == MPI_ERR_IO ? "IO" : "OTHER";
}

/* The buffer is spoilt and freed at once, so that a late use of it shows. */
static int finish(int code, MPI_Status *status, struct call call) {
    int moved = 0;
    if (!code) MPI_Get_count(status, MPI_BYTE, &moved);
    count = moved, crc = call.reads ? crc32(0, call.buffer, moved) : 0;
    explicit_bzero(call.buffer, moved), free(call.buffer);
    return code;
}

static int transfer(int reads, MPI_File file, const char *how, long at, int length, long seed) {
    struct call call = {MPI_REQUEST_NULL, malloc(length + 1), reads};
    reads ? memset(call.buffer, UNTOUCHED, length) : memcpy(call.buffer, pool + seed, length);
    MPI_Status status;
#define EITHER(before, after, ...)                                                                 \
    (reads ? MPI_File_##before##read##after(file, __VA_ARGS__) : MPI_File_##before##write##after(file, __VA_ARGS__))
#define DATA call.buffer, length, MPI_BYTE
    if (IS(how, "start")) {
        int code = EITHER(i, _at_all, at, DATA, &call.request);
        calls[started++] = call;
        return code;
    }
    int code = IS(how, "at") ? EITHER(, _at, at, DATA, &status)
             : IS(how, "all") ? EITHER(, _at_all, at, DATA, &status)
             : IS(how, "shared") ? EITHER(, _shared, DATA, &status)
             : EITHER(, _ordered, DATA, &status);
    return finish(code, &status, call);
}

static int wait_for_oldest(void) {
    struct call call = calls[0];
    MPI_Status status;
    memmove(calls, calls + 1, --started * sizeof call);
    return finish(MPI_Wait(&call.request, &status), &status, call);
}

static int set_view(MPI_File file, long start, int block, long stride) {
    MPI_Datatype run, tile = MPI_BYTE;
    if (block) {
        MPI_Type_contiguous(block, MPI_BYTE, &run), MPI_Type_create_resized(run, 0, stride, &tile);
        MPI_Type_commit(&tile), MPI_Type_free(&run);
    }
    int code = MPI_File_set_view(file, start, MPI_BYTE, tile, "native", MPI_INFO_NULL);
    if (block) MPI_Type_free(&tile);
    return code;
}

/* Leaves the process `spare` more descriptors, or lifts that limit if `spare` is negative. */
static int limit_descriptors(int spare) {
    static int taken[1024], held;
    struct rlimit limit;
    getrlimit(RLIMIT_NOFILE, &limit);
    limit.rlim_cur = spare < 0 ? limit.rlim_max : 512, setrlimit(RLIMIT_NOFILE, &limit);
    while (spare >= 0 && (taken[held] = open("/dev/null", O_RDONLY)) >= 0) held++;
    for (; held > 0 && spare != 0; spare--) close(taken[--held]);
    return 0;
}

#ifdef LIBRARIES
/* Both clobber the file with one array, whose columns are divided among the ranks. */
enum { COLUMNS = 96 };

static int with_pnetcdf(const char *path, long rows, long seed) {
    int file, axes[2], array, code = ncmpi_create(MPI_COMM_WORLD, path, NC_CLOBBER | NC_64BIT_DATA, MPI_INFO_NULL, &file);
    if (code) return -1;
    ncmpi_def_dim(file, "y", rows, axes), ncmpi_def_dim(file, "x", COLUMNS * size, axes + 1);
    ncmpi_def_var(file, "a", NC_UBYTE, 2, axes, &array), code |= ncmpi_enddef(file);
    MPI_Offset start[] = {0, COLUMNS * rank}, most[] = {rows - 9, COLUMNS}, rest[] = {9, COLUMNS};
    code |= ncmpi_put_vara_uchar_all(file, array, start, most, pool + seed + rank);
    code |= ncmpi_begin_indep_data(file), start[0] = rows - 9;
    code |= ncmpi_put_vara_uchar(file, array, start, rest, pool + seed + 2 * rank);
    code |= ncmpi_end_indep_data(file);
    return (code | ncmpi_close(file)) ? -1 : 0;
}

static int with_hdf5(const char *path, long rows, long seed) {
    hid_t access = H5Pcreate(H5P_FILE_ACCESS), making = H5Pcreate(H5P_DATASET_CREATE), moving = H5Pcreate(H5P_DATASET_XFER);
    H5Pset_fapl_mpio(access, MPI_COMM_WORLD, MPI_INFO_NULL), H5Pset_obj_track_times(making, 0);
    H5Pset_dxpl_mpio(moving, H5FD_MPIO_COLLECTIVE);
    hid_t file = H5Fcreate(path, H5F_ACC_TRUNC, H5P_DEFAULT, access);
    if (file < 0) return -1;
    hsize_t all[] = {rows, COLUMNS * size}, own[] = {rows, COLUMNS}, start[] = {0, COLUMNS * rank};
    hid_t space = H5Screate_simple(2, all, NULL), memory = H5Screate_simple(2, own, NULL);
    hid_t array = H5Dcreate(file, "a", H5T_NATIVE_UCHAR, space, H5P_DEFAULT, making, H5P_DEFAULT);
    H5Sselect_hyperslab(space, H5S_SELECT_SET, start, NULL, own, NULL);
    int code = H5Dwrite(array, H5T_NATIVE_UCHAR, memory, space, moving, pool + seed + rank);
    code |= H5Dclose(array);
    return (code | H5Fclose(file)) < 0 ? -1 : 0;
}
#endif

/* A command is "VERB HANDLE WORD A B C". */
static int obey(const char *verb, MPI_File *file, const char *word, long a, long b, long c) {
    static const int modes[] = {MPI_MODE_RDONLY, MPI_MODE_RDWR | MPI_MODE_CREATE};
    MPI_Offset length = 0;
    int code;
    if (IS(verb, "open")) return MPI_File_open(b ? MPI_COMM_SELF : MPI_COMM_WORLD, word, modes[a], MPI_INFO_NULL, file);
    if (IS(verb, "close")) return MPI_File_close(file);
    if (IS(verb, "delete")) return MPI_File_delete(word, MPI_INFO_NULL);
    if (IS(verb, "sync")) return MPI_File_sync(*file);
    if (IS(verb, "barrier")) return MPI_Barrier(a ? half : MPI_COMM_WORLD);
    if (IS(verb, "resize")) return MPI_File_set_size(*file, a);
    if (IS(verb, "size")) return code = MPI_File_get_size(*file, &length), count = length, code;
    if (IS(verb, "view")) return set_view(*file, a, b, c);
    if (IS(verb, "atomic")) return MPI_File_set_atomicity(*file, a);
    if (IS(verb, "read") || IS(verb, "write")) return transfer(IS(verb, "read"), *file, word, a, b, c);
    if (IS(verb, "wait")) return wait_for_oldest();
    if (IS(verb, "descriptors")) return limit_descriptors(a);
    if (IS(verb, "finalize")) return MPI_Finalize();
#ifdef LIBRARIES
    if (IS(verb, "pnetcdf")) return with_pnetcdf(word, a, b);
    if (IS(verb, "hdf5")) return with_hdf5(word, a, b);
#endif
    abort();
}

int main(int argc, char **argv) {
    int level = getenv("REVIEW_THREADS") ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE;
    MPI_Init_thread(&argc, &argv, level, &level);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPI_Comm_size(MPI_COMM_WORLD, &size);
    MPI_Comm_split(MPI_COMM_WORLD, rank % 2, 0, &half);
    int source = open(getenv("REVIEW_POOL"), O_RDONLY), link = socket(AF_UNIX, SOCK_STREAM, 0), handle;
    pool = mmap(NULL, lseek(source, 0, SEEK_END), PROT_READ, MAP_SHARED, source, 0);
    struct sockaddr_un address = {.sun_family = AF_UNIX};
    strncpy(address.sun_path, getenv("REVIEW_SOCKET"), sizeof address.sun_path - 1);
    if (connect(link, (void *)&address, sizeof address)) return 1;
    dprintf(link, "%d %d\n", rank, getpid());
    FILE *commands = fdopen(link, "r");
    char verb[16], word[512];
    for (long a, b, c; fscanf(commands, "%15s %d %511s %ld %ld %ld", verb, &handle, word, &a, &b, &c) == 6;) {
        double began = now();
        count = crc = 0;
        int code = obey(verb, &files[handle], word, a, b, c);
        dprintf(link, "%s %ld %ld %.7f %.7f\n", name_of(code), count, crc, began, now());
        if (IS(verb, "finalize")) return 0;
    }
    return 1;
}
