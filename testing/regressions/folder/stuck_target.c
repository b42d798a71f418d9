/* Plays a storage target that is stuck for good. Every fifth file that gets a large write is on it.
 * With $STUCK_FIRST, only the first such file of each rank below that number is. The other ranks' syncs then take half a second.
 * $STUCK_AT says which call then never returns: the "first" large write, a "later" one, or the "sync". */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "fired.h"

enum { MOST_FILES = 4096, LONGEST_PATH = 512 };

static int is_among_first(void) {
    return atoi(getenv("SHEAF_RANK")) < atoi(getenv("STUCK_FIRST"));
}

static int is_stuck(int file, int may_add) {
    static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
    static char *paths[MOST_FILES];
    static int count;
    char link[32], path[LONGEST_PATH] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) < 0) return 0;
    pthread_mutex_lock(&lock);
    int at = 0;
    while (at < count && strcmp(paths[at], path)) at++;
    if (at == count && may_add && count < MOST_FILES) paths[count++] = strdup(path);
    int stuck = at < count && (getenv("STUCK_FIRST") ? at == 0 && is_among_first() : at % 5 == 4);
    pthread_mutex_unlock(&lock);
    return stuck;
}

static void hang_if(const char *moment) {
    if (strcmp(getenv("STUCK_AT"), moment)) return;
    fire(moment, "a large file");
    for (;;) pause();
}

ssize_t pwrite64(int file, const void *bytes, size_t length, off_t offset) {
    if (length >= (getenv("STUCK_FIRST") ? 1 << 19 : 1 << 20) && is_stuck(file, 1)) {
        hang_if("first");
        if (offset > 0) hang_if("later");
    }
    return ((__typeof__(&pwrite64))dlsym(RTLD_NEXT, "pwrite64"))(file, bytes, length, offset);
}

int fsync(int file) {
    if (is_stuck(file, 0)) hang_if("sync");
    /* A node that ends within an eighth of a second races the other's task before any file counts as late. */
    if (getenv("STUCK_FIRST") && !is_among_first()) usleep(500000);
    return ((__typeof__(&fsync))dlsym(RTLD_NEXT, "fsync"))(file);
}
