/* Seeing that the job needs the room of the old versions that Sheaf keeps.
 *
 * failed_writes.c has write and its kin. Here are the other ways in which a rank, or a program that it
 * starts, fills a file. */
#include "shim.h"

#include <errno.h>
#include <fcntl.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <unistd.h>

_Atomic bool may_hold_room, is_rank;

__attribute__((constructor)) static void look_for_setting(void) {
    if (getenv("SHEAF_PATHS")) expect_old_versions();
}

bool is_regular(int descriptor) {
    int number = errno;
    struct stat found;
    bool is_so = fstat(descriptor, &found) == 0 && S_ISREG(found.st_mode);
    errno = number;
    return is_so;
}

bool lacks_room(void) {
    return errno == ENOSPC || errno == EDQUOT;
}

bool has_freed_room(int descriptor) {
    /* A notice may be printed meanwhile, to the same full disk. */
    static _Thread_local bool is_freeing;
    if (!lacks_room() || is_freeing || !is_regular(descriptor)) return false;
    int number = errno;
    is_freeing = true;
    bool has_freed = path_free_room(descriptor, is_rank);
    is_freeing = false;
    errno = number;
    return has_freed;
}

/* For a call on `file` that can be made again. `error` is the number of its error, or zero. */
#define REPEAT(Result, function, parameters, arguments, error)                                     \
    Result roomy_##function parameters __asm__(#function);                                         \
    Result roomy_##function parameters {                                                           \
        for (int pauses = 0;;) {                                                                   \
            Result result = NEXT(function) arguments;                                              \
            if (!(error) || !may_hold_room) return result;                                         \
            errno = error;                                                                         \
            if (!lacks_room() || !is_worth_repeating(file, &pauses)) return result;                \
        }                                                                                          \
    }

#define IN_ERRNO (result < 0 ? errno : 0)
#define REPEAT_SIZED(suffix)                                                                       \
    REPEAT(ssize_t, sendfile##suffix, (int file, int from, off##suffix##_t *at, size_t size),      \
           (file, from, at, size), IN_ERRNO)                                                       \
    REPEAT(int, fallocate##suffix, (int file, int mode, off##suffix##_t at, off##suffix##_t size), \
           (file, mode, at, size), IN_ERRNO)                                                       \
    REPEAT(int, posix_fallocate##suffix, (int file, off##suffix##_t at, off##suffix##_t size),     \
           (file, at, size), result)

REPEAT_SIZED()
REPEAT_SIZED(64)
REPEAT(ssize_t, copy_file_range, (int from, off64_t *start, int file, off64_t *at, size_t size, unsigned flags),
       (from, start, file, at, size, flags), IN_ERRNO)

/* Streams. glibc drops a buffer that it could not write, and calls no function for that which another library can take
 * over. But all its streams write through one entry of a table. */

typedef ssize_t stream_write(FILE *stream, const void *bytes, ssize_t length);
static stream_write *native_stream_write;

static ssize_t write_stream(FILE *stream, const void *bytes, ssize_t length) {
    int earlier_error = stream->_flags & _IO_ERR_SEEN, pauses = 0;
    for (ssize_t done = 0;;) {
        done += native_stream_write(stream, (const char *)bytes + done, length - done);
        if (done == length || !lacks_room() || !is_worth_repeating(stream->_fileno, &pauses)) return done;
        stream->_flags = (stream->_flags & ~_IO_ERR_SEEN) | earlier_error;
    }
}

/* The table is read-only in most versions. Where the kernel refuses this write, streams are left to the watching thread. */
static void watch_streams_of(const char *name) {
    enum { WRITE_ENTRY = 15 };
    stream_write **table = dlsym(RTLD_NEXT, name), *own = write_stream;
    if (!table || table[WRITE_ENTRY] != native_stream_write) return;
    int memory = NEXT(open)("/proc/self/mem", O_WRONLY | O_CLOEXEC);
    if (memory < 0) return;
    NEXT(pwrite64)(memory, &own, sizeof own, (uintptr_t)&table[WRITE_ENTRY]);
    close(memory);
}

void expect_old_versions(void) {
    if (atomic_exchange(&may_hold_room, true)) return;
    native_stream_write = dlsym(RTLD_NEXT, "_IO_file_write");
    watch_streams_of("_IO_file_jumps");
    watch_streams_of("_IO_wfile_jumps");
    dlerror();
}
