/* LD_PRELOAD: a Lustre client whose directories are all striped over the metadata servers 0 and 3.
 *
 * While the file LUSTRE_AWAY exists, asking for the file system's type fails, as while those servers restart.
 * The sync of a volatile file adds a line to LUSTRE_COMMITS: its server, its directory, and each NAME=INODE there. */
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/ioctl.h>
#include <sys/vfs.h>
#include <unistd.h>

#define REAL(f) ((__typeof__(&f))dlsym(RTLD_NEXT, #f))

/* The volatile file that this thread has made, and has yet to sync. */
static __thread int volatile_file = -1, its_dir;
static __thread unsigned its_server;

int fstatfs64(int fd, struct statfs64 *found) {
    const char *away = getenv("LUSTRE_AWAY");
    if (away && access(away, F_OK) == 0) {
        errno = EAGAIN;
        return -1;
    }
    int result = REAL(fstatfs64)(fd, found);
    found->f_type = 0x0BD00BD0;
    return result;
}

int ioctl(int fd, unsigned long request, ...) {
    va_list rest;
    va_start(rest, request);
    uint32_t *words = va_arg(rest, uint32_t *);
    va_end(rest);
    if (!getenv("LUSTRE_COMMITS") || request != _IOWR('f', 241, char[48])) return REAL(ioctl)(fd, request, words);
    words[1] = 2;
    words[12 + 5] = 0;
    words[18 + 5] = 3;
    return 0;
}

int openat64(int dir, const char *name, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int mode = va_arg(rest, int);
    va_end(rest);
    if (!getenv("LUSTRE_COMMITS") || sscanf(name, ".%*1[\x0c]\x13\x14\x12:VOLATILE:%4x:", &its_server) != 1)
        return REAL(openat64)(dir, name, flags, mode);
    its_dir = dir;
    return volatile_file = REAL(openat64)(dir, ".", O_TMPFILE | O_WRONLY, mode);
}

int fsync(int fd) {
    if (fd != volatile_file) return REAL(fsync)(fd);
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
