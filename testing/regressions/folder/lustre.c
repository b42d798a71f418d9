/* LD_PRELOAD: a Lustre client whose directories are all striped over the metadata servers 0 and 3.
 *
 * While the file LUSTRE_AWAY exists, asking for the file system's type fails, as while those servers restart.
 * The sync of a volatile file adds a line to LUSTRE_COMMITS: its server, its directory, and each NAME=INODE there. */
#include "operations.h"

#include <dirent.h>
#include <stdarg.h>
#include <stdint.h>
#include <sys/ioctl.h>

enum { LUSTRE = 0x0BD00BD0 };

/* The volatile file that this thread has made, and has yet to sync. */
static __thread int volatile_file = -1, its_dir;
static __thread unsigned its_server;

int ioctl(int fd, unsigned long request, ...) {
    va_list rest;
    va_start(rest, request);
    uint32_t *words = va_arg(rest, uint32_t *);
    va_end(rest);
    if (!getenv("LUSTRE_COMMITS") || request != _IOWR('f', 241, char[48])) return syscall(SYS_ioctl, fd, request, words);
    words[1] = 2;
    words[12 + 5] = 0;
    words[18 + 5] = 3;
    return 0;
}

static int note_commit(void) {
    volatile_file = -1;
    char link[40], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", its_dir);
    DIR *names = opendir(link);
    if (!names || readlink(link, path, sizeof path - 1) < 0) return -1;
    FILE *commits = fopen(getenv("LUSTRE_COMMITS"), "a");
    fprintf(commits, "%u %s", its_server, path);
    for (struct dirent *entry; (entry = readdir(names));) fprintf(commits, " %s=%lu", entry->d_name, entry->d_ino);
    fputc('\n', commits);
    closedir(names);
    return fclose(commits);
}

long fault(struct operation *op) {
    if (is(op, "statfs")) {
        fire("a question about the type", path_of(op));
        if (has_flag("LUSTRE_AWAY")) return fail(op, EAGAIN);
        long result = perform(op);
        op->file_system->f_type = LUSTRE;
        return result;
    }
    if (is(op, "open") && getenv("LUSTRE_COMMITS") && sscanf(op->name, ".%*1[\x0c]\x13\x14\x12:VOLATILE:%4x:", &its_server) == 1) {
        its_dir = op->fd;
        return volatile_file = openat(op->fd, ".", O_TMPFILE | O_WRONLY, 0600);
    }
    return is(op, "fsync") && op->fd == volatile_file ? note_commit() : perform(op);
}
