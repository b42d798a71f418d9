/* See operations.h. If Sheaf starts to use another call on files, add a line for it to the table at the end. */
#include "operations.h"

#include <aio.h>
#include <dlfcn.h>
#include <limits.h>
#include <unwind.h>

enum { PATH_ROOM = PATH_MAX + NAME_MAX };

/* It is exported, so that all the faults of a process share it. */
__thread __attribute__((tls_model("initial-exec"))) bool operation_is_in_fault;

const char *server_id;

__attribute__((constructor)) static void find_server_id(int count, char **words) {
    if (count > 3 && !strcmp(words[1], "server") && !strcmp(words[2], "--id")) server_id = words[3];
}

bool server_has_flag(const char *flag) {
    char path[PATH_ROOM];
    if (!server_id || !getenv("SHIM_DIR")) return false;
    snprintf(path, sizeof path, "%s/%s.%s", getenv("SHIM_DIR"), server_id, flag);
    return !access(path, F_OK);
}

bool has_flag(const char *variable) { return getenv(variable) && !access(getenv(variable), F_OK); }

bool is(struct operation *op, const char *verbs) {
    while (*(verbs += strspn(verbs, " ,"))) {
        size_t length = strcspn(verbs, " ,");
        if (length == strlen(op->verb) && !strncmp(verbs, op->verb, length)) return true;
        verbs += length;
    }
    return false;
}

struct search_for_caller {
    const char *function, *library;
    bool is_next;
    int frames_left;
};

static _Unwind_Reason_Code visit_frame(struct _Unwind_Context *frame, void *state) {
    struct search_for_caller *search = state;
    Dl_info found;
    if (!search->frames_left-- || !dladdr((void *)_Unwind_GetIP(frame), &found)) return _URC_END_OF_STACK;
    if (search->is_next) search->library = found.dli_fname;
    search->is_next = found.dli_sname && !strcmp(found.dli_sname, search->function);
    return _URC_NO_REASON;
}

/* Other faults, and Sheaf's MPI-IO layer, may wrap the same function. The true caller is that of the outermost wrapper. */
bool is_sheafs(struct operation *op) {
    struct search_for_caller search = {.function = op->symbol, .library = "", .frames_left = 24};
    _Unwind_Backtrace(visit_frame, &search);
    return strstr(basename(search.library), "sheaf");
}

/* Fills `path` on the first call only, so that a fault sees one path before and after a rename. */
static const char *resolve(char *path, int fd, const char *name) {
    if (*path) return path;
    long length = 0;
    if (!name || *name != '/') {
        char link[40] = "/proc/self/cwd";
        if (fd != AT_FDCWD) snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
        length = readlink(link, path, PATH_MAX);
        if (length < 0) return path;
        if (name && *name) path[length++] = '/';
    }
    snprintf(path + length, PATH_ROOM - length, "%s", name ? name : "");
    return path;
}

const char *path_of(struct operation *op) { return resolve(op->path, op->fd, op->name); }

const char *destination_of(struct operation *op) { return op->to_name ? resolve(op->to_path, op->to_fd, op->to_name) : path_of(op); }

bool is_on(struct operation *op, const char *glob) { return !fnmatch(glob, path_of(op), FNM_EXTMATCH); }

size_t length_of(struct operation *op) {
    if (!op->parts) return op->words[op->count_word];
    size_t length = 0;
    for (int part = 0; part < (int)op->words[op->count_word]; part++) length += op->parts[part].iov_len;
    return length;
}

off_t offset_of(struct operation *op) {
    struct stat file;
    if (is(op, "write") && fcntl(op->fd, F_GETFL) & O_APPEND && !fstat(op->fd, &file)) return file.st_size;
    return op->offset < 0 ? lseek(op->fd, 0, SEEK_CUR) : op->offset;
}

char *byte_of(struct operation *op, size_t index) {
    if (!op->parts) return op->is_copy ? NULL : op->buffer + index;
    struct iovec *part = op->parts;
    for (; index >= part->iov_len; part++) index -= part->iov_len;
    return (char *)part->iov_base + index;
}

void shorten(struct operation *op, size_t length) {
    if (length >= length_of(op)) return;
    op->words[op->count_word] = op->parts ? 1 : length;
    if (!op->parts) return;
    /* The caller's list must not change, so only a copy of its first part with any bytes is moved. */
    while (!op->parts->iov_len) op->parts++;
    op->shortened_part = *op->parts;
    if (op->shortened_part.iov_len > length) op->shortened_part.iov_len = length;
    op->parts = &op->shortened_part;
}

long fail(struct operation *op, int error) {
    errno = error;
    return op->gives == GIVES_POINTER ? 0 : -1;
}

static long call(struct operation *op) {
    long *word = op->words;
    long result = op->real(word[0], word[1], word[2], word[3], word[4], word[5], word[6]);
    return op->gives == GIVES_INT ? (int)result : result;
}

static long pass_to_fault(struct operation op) {
    char path[PATH_ROOM], to_path[PATH_ROOM];
    *path = *to_path = 0;
    op.path = path;
    op.to_path = to_path;
    return fault(&op);
}

long perform(struct operation *op) {
    if (op->is_copy && is(op, "write")) {
        struct operation reading = *op;
        reading.verb = "read";
        reading.fd = op->source_fd;
        return pass_to_fault(reading);
    }
    /* The next library may be another fault, which must see the call. */
    operation_is_in_fault = false;
    long result = call(op);
    operation_is_in_fault = true;
    return result;
}

static long dispatch(struct operation *op) {
    /* Rust asks whether statx exists by passing no name. Any error but EFAULT would stop it from using that call for good. */
    bool is_on_nothing = op->fd == AT_FDCWD && !op->name;
    if (operation_is_in_fault || !op->verb || is_on_nothing) return call(op);
    operation_is_in_fault = true;
    int errno_before = errno;
    long result = pass_to_fault(*op);
    /* Some callers look at errno after a success, and a fault's own calls may have set it. */
    if (result != (op->gives == GIVES_POINTER ? 0 : -1)) errno = errno_before;
    operation_is_in_fault = false;
    return result;
}

/* Rust makes some calls by their numbers. */
static void describe_numbered(struct operation *op) {
    long *word = op->words + 1;
    op->fd = word[0];
    op->name = (char *)word[1];
    switch (op->words[0]) {
    case SYS_openat2:
        op->verb = "open";
        op->flags = *(long *)word[2];
        break;
    case SYS_statx:
        op->verb = "stat";
        op->extended_status = (void *)word[4];
        break;
    case SYS_renameat2:
        op->verb = "rename";
        op->to_fd = word[2];
        op->to_name = (char *)word[3];
        op->flags = (unsigned)word[4];
        break;
    }
}

static const char *verb_of_fcntl(int command) {
    if (command == F_SETLEASE) return "lease";
    bool is_of_process = command == F_GETLK || command == F_SETLK || command == F_SETLKW;
    bool is_of_open_file = command == F_OFD_GETLK || command == F_OFD_SETLK || command == F_OFD_SETLKW;
    return is_of_process || is_of_open_file ? "lock" : NULL;
}

/* Every argument of these calls is a number or a pointer, so all are passed on as the words a to g. */
#define CALL(kind, function, ...)                                                                         \
    long hook_##function(long a, long b, long c, long d, long e, long f, long g) __asm__(#function);      \
    long hook_##function(long a, long b, long c, long d, long e, long f, long g) {                        \
        static void *real;                                                                                \
        if (!real) real = dlsym(RTLD_NEXT, #function);                                                    \
        struct operation op = {__VA_ARGS__, .real = real, .words = {a, b, c, d, e, f, g}, .gives = kind}; \
        op.symbol = #function;                                                                            \
        if (!strcmp(#function, "syscall")) describe_numbered(&op);                                        \
        return dispatch(&op);                                                                             \
    }
#define INT(...) CALL(GIVES_INT, __VA_ARGS__)
#define LONG(...) CALL(GIVES_LONG, __VA_ARGS__)
#define POINTER(...) CALL(GIVES_POINTER, __VA_ARGS__)
#define AND_64(KIND, function, ...) KIND(function, __VA_ARGS__) KIND(function##64, __VA_ARGS__)

#define AT(dir, text) .fd = dir, .name = (char *)text
#define TO(dir, text) .to_fd = dir, .to_name = (char *)text
#define PATH(text) AT(AT_FDCWD, text)
#define BUFFER(at) .fd = a, .buffer = (char *)b, .count_word = 2, .offset = at
#define PARTS(at) .fd = a, .parts = (void *)b, .count_word = 2, .offset = at
#define COPY(from, to, at, word) .is_copy = true, .source_fd = from, .fd = to, .offset = at, .count_word = word

LONG(read, "read", BUFFER(-1))
LONG(readv, "read", PARTS(-1))
AND_64(LONG, pread, "read", BUFFER(d))
AND_64(LONG, preadv, "read", PARTS(d))
LONG(preadv2, "read", PARTS(d))
LONG(preadv64v2, "read", PARTS(d))
LONG(write, "write", BUFFER(-1))
LONG(writev, "write", PARTS(-1))
AND_64(LONG, pwrite, "write", BUFFER(d))
AND_64(LONG, pwritev, "write", PARTS(d))
LONG(pwritev2, "write", PARTS(d))
LONG(pwritev64v2, "write", PARTS(d))
LONG(copy_file_range, "write", COPY(a, c, d ? *(off_t *)d : -1, 4))
LONG(splice, "write", COPY(a, c, d ? *(off_t *)d : -1, 4))
AND_64(LONG, sendfile, "write", COPY(b, a, -1, 3))
AND_64(INT, aio_write, "aio", .fd = ((struct aiocb *)a)->aio_fildes)
INT(fsync, "fsync", .fd = a)
INT(fdatasync, "fsync", .fd = a)
INT(syncfs, "fsync", .fd = a)
AND_64(INT, ftruncate, "truncate", .fd = a)
AND_64(INT, truncate, "truncate", PATH(a))
AND_64(INT, fallocate, "allocate", .fd = a)
AND_64(LONG, lseek, "seek", .fd = a)

AND_64(INT, open, "open", PATH(a), .flags = (int)b)
AND_64(INT, openat, "open", AT(a, b), .flags = (int)c)
AND_64(INT, creat, "open", PATH(a), .flags = O_CREAT | O_WRONLY | O_TRUNC)
INT(close, "close", .fd = a)
AND_64(INT, fcntl, verb_of_fcntl(b), .fd = a, .flags = (int)b, .lock = (void *)c)
AND_64(INT, stat, "stat", PATH(a), .status = (void *)b)
AND_64(INT, lstat, "stat", PATH(a), .status = (void *)b)
AND_64(INT, fstat, "stat", .fd = a, .status = (void *)b)
AND_64(INT, fstatat, "stat", AT(a, b), .status = (void *)c)
INT(statx, "stat", AT(a, b), .extended_status = (void *)e)
AND_64(INT, statfs, "statfs", PATH(a), .file_system = (void *)b)
AND_64(INT, fstatfs, "statfs", .fd = a, .file_system = (void *)b)
INT(chmod, "chmod", PATH(a))
INT(fchmod, "chmod", .fd = a)
INT(fchmodat, "chmod", AT(a, b))
LONG(getxattr, "getxattr", PATH(a), .attribute = (char *)b)
LONG(lgetxattr, "getxattr", PATH(a), .attribute = (char *)b)
LONG(fgetxattr, "getxattr", .fd = a, .attribute = (char *)b)
INT(setxattr, "setxattr", PATH(a), .attribute = (char *)b)
INT(lsetxattr, "setxattr", PATH(a), .attribute = (char *)b)
INT(fsetxattr, "setxattr", .fd = a, .attribute = (char *)b)

INT(rename, "rename", PATH(a), TO(AT_FDCWD, b))
INT(renameat, "rename", AT(a, b), TO(c, d))
INT(renameat2, "rename", AT(a, b), TO(c, d), .flags = (unsigned)e)
INT(link, "link", PATH(a), TO(AT_FDCWD, b))
INT(linkat, "link", AT(a, b), TO(c, d))
INT(symlink, "symlink", PATH(b))
INT(symlinkat, "symlink", AT(b, c))
LONG(readlink, "readlink", PATH(a))
LONG(readlinkat, "readlink", AT(a, b))
POINTER(realpath, "realpath", PATH(a))
INT(unlink, "unlink", PATH(a))
INT(unlinkat, c & AT_REMOVEDIR ? "rmdir" : "unlink", AT(a, b))
INT(rmdir, "rmdir", PATH(a))
INT(mkdir, "mkdir", PATH(a))
INT(mkdirat, "mkdir", AT(a, b))
POINTER(opendir, "opendir", PATH(a))
POINTER(fdopendir, "opendir", .fd = a)
INT(inotify_add_watch, "watch", PATH(b))

LONG(syscall, NULL)
