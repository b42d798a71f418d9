/* Makes each process a client of NFS, as far as an export's draft goes. Through a descriptor that can read, Linux's client
 * fetches a page that is partly written, and later sends all of it. This one has fetched every page before any was written. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { PAGE = 4096, MOST = 4 << 20 };

static char cache[MOST];
static pthread_mutex_t turn = PTHREAD_MUTEX_INITIALIZER;

ssize_t pwrite64(int file, const void *bytes, size_t length, off64_t offset) {
    __typeof__(pwrite64) *next = dlsym(RTLD_NEXT, "pwrite64");
    char link[32], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) < 0 || !strstr(path, "/.sheaf-export-") || offset + length > MOST - PAGE)
        return next(file, bytes, length, offset);
    pthread_mutex_lock(&turn);
    fputs("a write to the draft\n", stderr);
    memcpy(cache + offset, bytes, length);
    off64_t start = offset, end = offset + length, size = lseek(file, 0, SEEK_END);
    if ((fcntl(file, F_GETFL) & O_ACCMODE) == O_RDWR && end <= size) {
        start = start / PAGE * PAGE;
        end = (end + PAGE - 1) / PAGE * PAGE;
        end = end < size ? end : size;
    }
    ssize_t written = next(file, cache + start, end - start, start);
    pthread_mutex_unlock(&turn);
    return written == end - start ? (ssize_t)length : -1;
}
