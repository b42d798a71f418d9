/* no_memory_for_the_layer CALLS AT_ONCE   Makes CALLS nonblocking collective writes of a byte each to "sheaf:f", and waits after each AT_ONCE.
 * Meanwhile malloc fails for the layer, and on its threads.
 * MPI itself gets its memory: without that it ends the job, also if there is no layer.
 * With two more arguments, FROM and UNTIL, that begins once the file FROM exists, which FROM.ready then shows, and lasts until UNTIL does. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <mpi.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <unistd.h>

void *__libc_malloc(size_t), *__libc_calloc(size_t, size_t), *__libc_realloc(void *, size_t), *__libc_memalign(size_t, size_t);

static atomic_int is_full, refusals;

static int is_refused(void *caller) {
    if (!is_full) return 0;
    Dl_info place;
    char thread[16] = "";
    prctl(PR_GET_NAME, thread);
    int is_of_layer = strncmp(thread, "sheaf", 5) == 0 || (dladdr(caller, &place) && strstr(place.dli_fname, "libsheaf"));
    if (is_of_layer) refusals++, errno = ENOMEM;
    return is_of_layer;
}

#define UNLESS_REFUSED(call) (is_refused(__builtin_return_address(0)) ? NULL : call)
void *malloc(size_t size) { return UNLESS_REFUSED(__libc_malloc(size)); }
void *calloc(size_t count, size_t size) { return UNLESS_REFUSED(__libc_calloc(count, size)); }
void *realloc(void *block, size_t size) { return UNLESS_REFUSED(__libc_realloc(block, size)); }
int posix_memalign(void **block, size_t alignment, size_t size) { return (*block = UNLESS_REFUSED(__libc_memalign(alignment, size))) ? 0 : ENOMEM; }

static void wait_for(const char *file) {
    while (access(file, F_OK)) usleep(10000);
}

static void starve_from(const char *file) {
    char ready[4096];
    wait_for(file);
    is_full = 1;
    snprintf(ready, sizeof ready, "%s.ready", file);
    fclose(fopen(ready, "w"));
}

int main(int count, char **words) {
    MPI_File file;
    int calls = atoi(words[1]), at_once = atoi(words[2]);
    MPI_Request *requests = malloc(at_once * sizeof *requests);
    int rank, size, code = MPI_SUCCESS;
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    if (MPI_File_open(MPI_COMM_WORLD, "sheaf:f", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file)) return 1;
    dprintf(1, "%d open ok\n", rank);
    if (count > 4) starve_from(words[3]);
    else is_full = 1;
    for (int call = 0; call < calls; call++) {
        code |= MPI_File_iwrite_at_all(file, call * size + rank, "a", 1, MPI_BYTE, &requests[call % at_once]);
        for (int i = 0; (call + 1) % at_once == 0 && i < at_once; i++) code |= MPI_Wait(&requests[i], MPI_STATUS_IGNORE);
    }
    if (count > 4) wait_for(words[4]);
    is_full = 0;
    dprintf(1, "%d starved %s\n%d writes %s\n", rank, refusals ? "yes" : "no", rank, code ? "failed" : "ok");
    dprintf(1, "%d close %s\n", rank, MPI_File_close(&file) ? "failed" : "ok");
    return MPI_Finalize();
}
