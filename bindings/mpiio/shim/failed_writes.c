/* Noticing that a write to a draft has failed.
 *
 * MPI cannot be asked. OMPIO reports success after a short write, and MPICH does after a nonblocking
 * one that has failed. A draft with a hole would then replace a good file. So the system calls are
 * watched. Each is passed on, and only one that falls short costs anything more. */
#include "shim.h"

#include <aio.h>
#include <errno.h>
#include <pthread.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

/* The most that Linux writes in one call. */
enum { LARGEST_WRITE = 0x7ffff000 };

static struct watch *_Atomic watches;
static pthread_rwlock_t watches_lock = PTHREAD_RWLOCK_INITIALIZER;

void start_watch(struct watch *watch) {
    pthread_rwlock_wrlock(&watches_lock);
    watch->next = watches;
    watches = watch;
    pthread_rwlock_unlock(&watches_lock);
}

void end_watch(struct watch *watch) {
    pthread_rwlock_wrlock(&watches_lock);
    if (watches == watch) watches = watch->next;
    for (struct watch *it = watches; it; it = it->next)
        if (it->next == watch) it->next = watch->next;
    pthread_rwlock_unlock(&watches_lock);
}

/* Says whether the descriptor is that of a draft. */
static bool count_failures(int descriptor, int change) {
    int number = errno;
    bool is_watched = false;
    struct stat found;
    if (fstat(descriptor, &found) == 0 && S_ISREG(found.st_mode) &&
        pthread_rwlock_rdlock(&watches_lock) == 0) {
        for (struct watch *it = watches; it; it = it->next)
            if (it->inode == found.st_ino && it->device == found.st_dev) {
                it->failures += change;
                is_watched = true;
            }
        pthread_rwlock_unlock(&watches_lock);
    }
    errno = number;
    return is_watched;
}

/* A write. `at` is IMPLIED if the call has no offset. */
struct part {
    int descriptor;
    off64_t at;
    size_t length;
};
enum { IMPLIED = -1 };

static ssize_t check(struct part asked, ssize_t written) {
    /* What this thread's last short write has left. ROMIO writes that next, and OMPIO never does. */
    static _Thread_local struct part rest;
    if (!watches || (written < 0 && (errno == EINTR || errno == EAGAIN))) return written;
    if (rest.length > 0 && rest.descriptor == asked.descriptor) {
        if (rest.at == asked.at && rest.length == asked.length) count_failures(rest.descriptor, -1);
        rest.length = 0;
    }
    bool is_short = written < (ssize_t)asked.length && written < LARGEST_WRITE;
    if (is_short && count_failures(asked.descriptor, 1) && written > 0) {
        off64_t at = asked.at == IMPLIED ? IMPLIED : asked.at + written;
        rest = (struct part){asked.descriptor, at, asked.length - written};
    }
    return written;
}

static size_t length_of(const struct iovec *parts, int count) {
    size_t length = 0;
    while (watches && count-- > 0) length += parts[count].iov_len;
    return length;
}

#define WATCH(function, parameters, arguments, at, length)                                         \
    ssize_t watched_##function parameters __asm__(#function);                                      \
    ssize_t watched_##function parameters {                                                        \
        ssize_t written = NEXT(function) arguments;                                                \
        return check((struct part){file, at, length}, written);                                    \
    }

WATCH(write, (int file, const void *bytes, size_t size), (file, bytes, size), IMPLIED, size)
WATCH(pwrite, (int file, const void *bytes, size_t size, off_t at), (file, bytes, size, at), at,
      size)
WATCH(pwrite64, (int file, const void *bytes, size_t size, off64_t at), (file, bytes, size, at), at,
      size)
WATCH(writev, (int file, const struct iovec *parts, int count), (file, parts, count), IMPLIED,
      length_of(parts, count))
WATCH(pwritev, (int file, const struct iovec *parts, int count, off_t at), (file, parts, count, at),
      at, length_of(parts, count))
WATCH(pwritev64, (int file, const struct iovec *parts, int count, off64_t at),
      (file, parts, count, at), at, length_of(parts, count))

/* Says whether a call that has no other result than success or failure must be made again. */
static bool must_repeat(int descriptor, int result) {
    if (result == 0 || !watches) return false;
    if (errno == EINTR) return count_failures(descriptor, 0);
    /* These are the caller's mistakes, and lose nothing. */
    if (errno != EINVAL && errno != EBADF) count_failures(descriptor, 1);
    return false;
}

/* After a failed sync the kernel calls the lost pages clean, so no later sync would tell of them. */
#define WATCH_CHANGE(function, parameters, arguments)                                              \
    int watched_##function parameters __asm__(#function);                                          \
    int watched_##function parameters {                                                            \
        int result;                                                                                \
        do result = NEXT(function) arguments;                                                      \
        while (must_repeat(file, result));                                                         \
        return result;                                                                             \
    }

WATCH_CHANGE(fsync, (int file), (file))
WATCH_CHANGE(fdatasync, (int file), (file))
WATCH_CHANGE(ftruncate, (int file, off_t size), (file, size))
WATCH_CHANGE(ftruncate64, (int file, off64_t size), (file, size))

/* A caller that gets an error from aio_error need never call aio_return. So the first is watched.
 * glibc marks the operations of its 64-bit functions with a high bit. */
#define WATCH_AIO(function, Block)                                                                 \
    int watched_##function(const Block *block) __asm__(#function);                                 \
    int watched_##function(const Block *block) {                                                   \
        int number = NEXT(function)(block);                                                        \
        if (number == EINPROGRESS || (block->aio_lio_opcode & 127) != LIO_WRITE) return number;    \
        struct part asked = {block->aio_fildes, block->aio_offset, block->aio_nbytes};             \
        check(asked, number ? 0 : block->__return_value);                                          \
        return number;                                                                             \
    }

WATCH_AIO(aio_error, struct aiocb)
WATCH_AIO(aio_error64, struct aiocb64)
