/* LD_PRELOAD: while the file $CUT exists, the power goes at the first write of the catalog's header after its file has grown.
 * A write in place may reach the disk at any moment, and so the header has. The file's length is that of its last sync. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(name) *)dlsym(RTLD_NEXT, #name))

static off64_t synced_length;
static int has_grown;

static int is_catalog(int file) {
    char link[64], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    return readlink(link, path, sizeof path - 1) > 0 && strstr(path, "catalog.redb");
}

static off64_t length_of(int file) {
    struct stat64 found;
    return fstat64(file, &found) ? 0 : found.st_size;
}

int fdatasync(int file) {
    if (is_catalog(file)) synced_length = length_of(file);
    return REAL(fdatasync)(file);
}

int ftruncate64(int file, off64_t length) {
    if (is_catalog(file) && length > length_of(file) && !access(getenv("CUT"), F_OK)) has_grown = 1;
    return REAL(ftruncate64)(file, length);
}

ssize_t pwrite64(int file, const void *bytes, size_t length, off64_t offset) {
    ssize_t written = REAL(pwrite64)(file, bytes, length, offset);
    if (has_grown && offset == 0 && is_catalog(file)) {
        if (REAL(ftruncate64)(file, synced_length) || unlink(getenv("CUT"))) abort();
        kill(getpid(), SIGKILL);
    }
    return written;
}
