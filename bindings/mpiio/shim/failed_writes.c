/* Noticing that a change to a draft has failed.
 *
 * MPI cannot be asked. OMPIO reports success after a short write, and MPICH does after a nonblocking
 * one that has failed. A draft with a hole would then replace a good file. So the system calls are
 * watched. Each is passed on, and only one that falls short costs anything more.
 *
 * Invariant: a write to a draft is either carried on here until it is whole, or counts as failed.
 * Nothing rests on MPI's repeating it. */
#include "shim.h"

#include <aio.h>
#include <errno.h>
#include <pthread.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

/* How long a write is tried again while the file system says EAGAIN or EINTR: ten seconds. */
enum { PAUSE_MICROSECONDS = 1000, MOST_PAUSES = 10000 };

_Thread_local struct watch *being_changed;
_Thread_local uint64_t bytes_written;
_Thread_local bool is_in_read, is_in_own_write, has_write_failed, may_be_copying;

static struct watch *_Atomic watches;
static pthread_rwlock_t watches_lock = PTHREAD_RWLOCK_INITIALIZER;

/* Whether any watch has had a reader. Until then, a call that succeeds costs nothing. */
static _Atomic bool reads_back;

void start_watch(struct watch *watch) {
    static uint64_t started;
    if (watch->reader) reads_back = true;
    pthread_rwlock_wrlock(&watches_lock);
    watch->number = ++started;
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

void end_collective_write(uint64_t number) {
    pthread_rwlock_rdlock(&watches_lock);
    for (struct watch *it = watches; it; it = it->next)
        if (it->number == number) it->collective_writes--;
    pthread_rwlock_unlock(&watches_lock);
}

/* Has `visit`, unless it is null, see each watch of the descriptor's file. Says whether it has any. */
static bool visit_watches(int descriptor, void visit(struct watch *watch, int descriptor)) {
    if (!watches) return false;
    int number = errno;
    bool is_watched = false;
    struct stat found;
    if (fstat(descriptor, &found) == 0 && S_ISREG(found.st_mode) &&
        pthread_rwlock_rdlock(&watches_lock) == 0) {
        for (struct watch *it = watches; it; it = it->next) {
            if (it->inode != found.st_ino || it->device != found.st_dev) continue;
            is_watched = true;
            if (visit) visit(it, descriptor);
        }
        pthread_rwlock_unlock(&watches_lock);
    }
    errno = number;
    return is_watched;
}

static bool is_draft(int descriptor) {
    return visit_watches(descriptor, NULL);
}

/* The job's other handles are told at once. No call on this one may follow a nonblocking write, and
 * one of them may be closed first. */
static void spoil(struct watch *watch, int descriptor __attribute__((unused))) {
    watch->has_failed = true;
    watch->has_lacked_room = lacks_room();
    path_raise_alarm(watch->alarm);
}

static _Thread_local bool is_of_this_call, may_be_of_another;

static void find_owner(struct watch *watch, int descriptor __attribute__((unused))) {
    is_of_this_call |= is_in_own_write && watch == being_changed;
    may_be_of_another |= watch->collective_writes > 0 || watch->is_in_split_write;
    if (watch->has_begun_nonblocking) may_be_of_another |= watch != being_changed || watch->running > 0;
}

/* The program can repeat a write whose own call fails. But MPI may carry on a nonblocking one during
 * any call. */
static void note_failed_write(int descriptor) {
    is_of_this_call = may_be_of_another = false;
    visit_watches(descriptor, find_owner);
    if (!is_of_this_call || may_be_of_another) {
        visit_watches(descriptor, spoil);
    } else if (!has_write_failed) {
        has_write_failed = true;
        being_changed->has_lacked_room = lacks_room();
        being_changed->untold++;
    }
}

bool is_worth_repeating(int descriptor, int *pauses) {
    bool may_pass = errno == EINTR || errno == EAGAIN || has_freed_room(descriptor);
    if (!may_pass || ++*pauses > MOST_PAUSES) return false;
    usleep(PAUSE_MICROSECONDS);
    return true;
}

/* `at` is IMPLIED if the call has no offset. */
struct write {
    int descriptor;
    const struct iovec *parts;
    int count;
    off64_t at;
};
enum { IMPLIED = -1 };

/* Writes what lies between byte `done` of the write and the end of that part. */
static ssize_t write_more(struct write asked, size_t done) {
    const struct iovec *part = asked.parts;
    size_t skipped = done;
    for (; skipped >= part->iov_len; part++) skipped -= part->iov_len;
    const char *bytes = (const char *)part->iov_base + skipped;
    size_t length = part->iov_len - skipped;
    if (asked.at == IMPLIED) return NEXT(write)(asked.descriptor, bytes, length);
    return NEXT(pwrite64)(asked.descriptor, bytes, length, asked.at + done);
}

static size_t length_of(struct write asked) {
    size_t length = 0;
    for (int index = 0; index < asked.count; index++) length += asked.parts[index].iov_len;
    return length;
}

/* Carries on a write to a draft that has given `written`, and gives the result of the whole. A signal
 * can cut a write short, and Linux cuts each at 2 GiB. */
static ssize_t carry_on(struct write asked, ssize_t written) {
    /* The parts of a write that has failed may not be readable. */
    if (!(watches || may_hold_room) || (written >= 0 && (size_t)written >= length_of(asked)))
        return written;
    bool is_to_draft = is_draft(asked.descriptor);
    /* The versions that Sheaf keeps must not take the room of any other file either. */
    if (!is_to_draft && !(may_hold_room && is_regular(asked.descriptor))) return written;
    size_t done = 0;
    for (int pauses = 0; written != 0;) {
        if (written < 0 && !((is_to_draft || lacks_room()) && is_worth_repeating(asked.descriptor, &pauses))) break;
        if (written > 0) done += written;
        if (done == length_of(asked)) return done;
        written = write_more(asked, done);
    }
    note_failed_write(asked.descriptor);
    return done > 0 ? (ssize_t)done : written;
}

/* What this thread is reading back. A resize has no parts, and ends `at` its size. */
static _Thread_local struct {
    struct write change;
    bool is_done;
    enum finding finding;
} check;

static void check_change(struct watch *watch, int descriptor) {
    if (!watch->reader || check.is_done) return;
    check.is_done = true;
    struct write it = check.change;
    if (it.at == IMPLIED) it.at = lseek64(descriptor, 0, SEEK_CUR) - length_of(it);
    check.finding = it.parts ? read_back(watch->reader, it.parts, it.count, it.at) : read_size_back(watch->reader, it.at);
    if (check.finding == LOST) spoil(watch, descriptor);
}

static enum finding look_for(struct write change) {
    if (!reads_back || may_be_copying) return DURABLE;
    check = (__typeof__(check)){change, false, DURABLE};
    visit_watches(change.descriptor, check_change);
    return check.finding;
}

/* As carry_on, and makes the write again if the file system has lost it. */
static ssize_t finish(struct write asked, ssize_t written) {
    for (int tries = 0;; written = write_more(asked, 0)) {
        written = carry_on(asked, written);
        if (!reads_back || written <= 0 || (size_t)written < length_of(asked)) return written;
        enum finding finding = look_for(asked);
        /* A loss has spoiled the draft. After an error ROMIO would keep its lock, and hang the other ranks. */
        if (finding != MISSING) return written;
        /* A descriptor of the program's may append, or share its offset. */
        if ((asked.at == IMPLIED && !being_changed) || !is_worth_making_again(finding, &tries)) break;
        if (asked.at == IMPLIED) asked.at = lseek64(asked.descriptor, 0, SEEK_CUR) - written;
    }
    note_failed_write(asked.descriptor);
    errno = EIO;
    return -1;
}

#define WATCH(function, parameters, arguments, parts, count, at)                                   \
    ssize_t watched_##function parameters __asm__(#function);                                      \
    ssize_t watched_##function parameters {                                                        \
        ssize_t written = NEXT(function) arguments;                                                \
        written = finish((struct write){file, parts, count, at}, written);                         \
        if (watches && written > 0) bytes_written += written;                                      \
        return written;                                                                            \
    }

#define ONE_PART (&(struct iovec){(void *)bytes, size})

WATCH(write, (int file, const void *bytes, size_t size), (file, bytes, size), ONE_PART, 1, IMPLIED)
WATCH(pwrite, (int file, const void *bytes, size_t size, off_t at), (file, bytes, size, at),
      ONE_PART, 1, at)
WATCH(pwrite64, (int file, const void *bytes, size_t size, off64_t at), (file, bytes, size, at),
      ONE_PART, 1, at)
WATCH(writev, (int file, const struct iovec *parts, int count), (file, parts, count), parts, count,
      IMPLIED)
WATCH(pwritev, (int file, const struct iovec *parts, int count, off_t at), (file, parts, count, at),
      parts, count, at)
WATCH(pwritev64, (int file, const struct iovec *parts, int count, off64_t at),
      (file, parts, count, at), parts, count, at)

static void note_loss(int descriptor) {
    visit_watches(descriptor, spoil);
}

/* For a call that gives zero or fails: says whether it must be made again. */
static bool must_repeat(int descriptor, int result, int *pauses, void note_failure(int descriptor)) {
    if (result == 0 || !is_draft(descriptor)) return false;
    /* A sync that has found no room has dropped its pages, and would succeed the next time. */
    if (!lacks_room() && is_worth_repeating(descriptor, pauses)) return true;
    /* These are the caller's mistakes, and lose nothing. */
    if (errno != EINVAL && errno != EBADF) note_failure(descriptor);
    return false;
}

/* After a failed sync the kernel calls the lost pages clean, so no later sync would tell of them. */
#define WATCH_CHANGE(function, parameters, arguments)                                              \
    int watched_##function parameters __asm__(#function);                                          \
    int watched_##function parameters {                                                            \
        int result, pauses = 0;                                                                    \
        do result = NEXT(function) arguments;                                                      \
        while (must_repeat(file, result, &pauses, note_loss));                                     \
        return result;                                                                             \
    }

WATCH_CHANGE(fsync, (int file), (file))
WATCH_CHANGE(fdatasync, (int file), (file))

/* Inlined, so that a profiler beneath finds the wrapper on the stack, and its true caller above that. */
static inline __attribute__((always_inline)) int resize(int file, off64_t size, int native(int, off64_t)) {
    enum finding finding;
    int result, pauses = 0, tries = 0;
    do {
        do result = native(file, size);
        while (must_repeat(file, result, &pauses, note_loss));
        finding = result == 0 ? look_for((struct write){file, NULL, 0, size}) : DURABLE;
    } while (is_worth_making_again(finding, &tries));
    if (finding == DURABLE) return result;
    note_loss(file);
    return -1;
}

#define WATCH_RESIZE(function)                                                                     \
    int watched_##function(int file, off64_t size) __asm__(#function);                             \
    int watched_##function(int file, off64_t size) {                                               \
        return resize(file, size, NEXT(function));                                                 \
    }

WATCH_RESIZE(ftruncate)
WATCH_RESIZE(ftruncate64)

/* To write pieces with gaps, MPI first reads the gaps. If that fails it drops the write, and
 * MPICH's MPI_File_iwrite_all does not tell. That call may read in any later wait, so every failure
 * counts unless the program itself is reading.
 *
 * MPI calls pread and its kin. This library's copy calls pread64, and copes with its own failures. */
#define WATCH_READ(function, parameters, arguments, whole, extent)                                  \
    ssize_t watched_##function parameters __asm__(#function);                                      \
    ssize_t watched_##function parameters {                                                        \
        for (int pauses = 0;;) {                                                                   \
            ssize_t length = NEXT(function) arguments;                                             \
            if (length >= 0 && reads_back && !is_in_read && is_draft(file))                        \
                note_read_for_write(whole, extent, at);                                            \
            if (length >= 0 || is_in_read || !is_draft(file)) return length;                       \
            if (is_worth_repeating(file, &pauses)) continue;                                       \
            visit_watches(file, spoil);                                                            \
            return length;                                                                         \
        }                                                                                          \
    }

WATCH_READ(pread, (int file, void *bytes, size_t size, off_t at), (file, bytes, size, at), bytes, size)
WATCH_READ(preadv, (int file, const struct iovec *parts, int count, off_t at), (file, parts, count, at), NULL, 0)

/* Nonblocking writes. */

/* Another handle on the same draft may have writes under way when this one is closed. */
static void count_start(struct watch *watch, int descriptor) {
    if (watch == being_changed) watch->descriptor = descriptor;
    if (watch->descriptor == descriptor) watch->running++;
}

static void count_end(struct watch *watch, int descriptor) {
    if (watch->descriptor == descriptor) watch->running--;
}

/* glibc marks the operations of its 64-bit functions with a high bit. */
#define IS_WRITE(block) (((block)->aio_lio_opcode & 127) == LIO_WRITE)

/* A caller that gets an error from aio_error need never call aio_return. So the first checks the
 * write, and puts the result of the whole where glibc keeps it for the second. */
#define WATCH_AIO(suffix)                                                                          \
    int watched_aio_write##suffix(struct aiocb##suffix *block) __asm__("aio_write" #suffix);       \
    int watched_aio_write##suffix(struct aiocb##suffix *block) {                                   \
        int result, pauses = 0, file = block->aio_fildes;                                          \
        do result = NEXT(aio_write##suffix)(block);                                                \
        while (must_repeat(file, result, &pauses, note_failed_write));                             \
        if (result == 0) visit_watches(file, count_start);                                         \
        return result;                                                                             \
    }                                                                                              \
    int watched_aio_error##suffix(struct aiocb##suffix *block) __asm__("aio_error" #suffix);       \
    int watched_aio_error##suffix(struct aiocb##suffix *block) {                                   \
        int number = NEXT(aio_error##suffix)(block);                                               \
        if (number == EINPROGRESS || !IS_WRITE(block)) return number;                              \
        struct iovec part = {(void *)block->aio_buf, block->aio_nbytes};                           \
        struct write asked = {block->aio_fildes, &part, 1, block->aio_offset};                     \
        errno = number;                                                                            \
        if (has_freed_room(asked.descriptor) && finish(asked, -1) == (ssize_t)part.iov_len) {      \
            block->__return_value = part.iov_len;                                                  \
            number = block->__error_code = 0;                                                      \
        }                                                                                          \
        if (!number) block->__return_value = finish(asked, block->__return_value);                 \
        if (!number && block->__return_value < 0) number = block->__error_code = errno;            \
        if (number) visit_watches(asked.descriptor, spoil);                                        \
        return number;                                                                             \
    }                                                                                              \
    ssize_t watched_aio_return##suffix(struct aiocb##suffix *block) __asm__("aio_return" #suffix); \
    ssize_t watched_aio_return##suffix(struct aiocb##suffix *block) {                              \
        if (IS_WRITE(block)) visit_watches(block->aio_fildes, count_end);                          \
        return NEXT(aio_return##suffix)(block);                                                    \
    }

WATCH_AIO()
WATCH_AIO(64)
