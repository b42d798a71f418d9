/* The one shim for files. It turns each of the C library's calls into an operation, such as "read", and hands that to `fault`.
 * A fault is a C file that defines that function. It names no system call, so it still fires if Sheaf moves to another.
 *
 *   on bytes   read write aio fsync truncate allocate seek
 *   on files   open close lock lease stat statfs chmod getxattr setxattr
 *   on names   rename link symlink readlink realpath unlink mkdir rmdir opendir watch
 *
 * It cannot see mapped memory or io_uring. A fault that those escape does not fire, and its script then misses. */
#pragma once
#define _GNU_SOURCE
#include <fnmatch.h>
#include <signal.h>
#include <stdbool.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/vfs.h>

#include "fired.h"

struct operation {
    const char *verb;
    /* It acts on `name` in the directory `fd`, or without a name on `fd` itself. A rename or a link also has a destination. */
    int fd, to_fd;
    const char *name, *to_name;
    /* Those of an open or a rename, or the command of a lock. */
    long flags;
    /* The name that a getxattr or setxattr is about. */
    const char *attribute;
    /* A copy between two files is a write, and within that a read. Its bytes cannot be seen. */
    bool is_copy;
    /* Where the call puts its answer. At most one is set. */
    struct stat *status;
    struct statx *extended_status;
    struct statfs *file_system;
    struct flock *lock;

    /* The rest is for operations.c. */
    const char *symbol;
    long (*real)(long, ...);
    long words[7];
    enum { GIVES_INT, GIVES_LONG, GIVES_POINTER } gives;
    /* Which of the words counts the bytes of `buffer`, or the `parts`. */
    int count_word;
    char *buffer;
    struct iovec *parts, shortened_part;
    /* Negative for the descriptor's own position. */
    off_t offset;
    int source_fd;
    char *path, *to_path;
};

/* Several faults may be preloaded together, and each must call its own copy of these. */
#pragma GCC visibility push(hidden)

/* Gives what the call is to return. What it does to files by itself passes through no fault. */
long fault(struct operation *op);

/* Makes the real call. */
long perform(struct operation *op);
/* What the call returns when it fails with `error`. */
long fail(struct operation *op, int error);

/* Whether its verb is one of `verbs`, which have spaces or commas between them. */
bool is(struct operation *op, const char *verbs);
/* Whether Sheaf's own code made the call, and not MPI or the program. */
bool is_sheafs(struct operation *op);
/* The whole path. For a socket or a pipe it does not start with a slash. */
const char *path_of(struct operation *op);
/* The path of the destination, if there is one, and otherwise as path_of. */
const char *destination_of(struct operation *op);
/* Whether path_of matches an extended glob. */
bool is_on(struct operation *op, const char *glob);

/* These are for a read or a write. Ask for the offset before it is performed. */
size_t length_of(struct operation *op);
off_t offset_of(struct operation *op);
/* The byte with that index in the caller's memory, or NULL in a copy. */
char *byte_of(struct operation *op, size_t index);
/* Has it move at most `length` bytes. */
void shorten(struct operation *op, size_t length);

/* N in a process of `sheaf server --id N`, and otherwise NULL. */
extern const char *server_id;
/* Whether this is server N, and the file $SHIM_DIR/N.FLAG exists. */
bool server_has_flag(const char *flag);
/* Whether the file exists that this environment variable names. */
bool has_flag(const char *variable);

#pragma GCC visibility pop
