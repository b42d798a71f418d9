/* LD_PRELOAD: while the file $CRAWLING exists, the disk of `sheaf server --id 0` reads checkpoints' data at 8 MiB/s, one
 * request at a time. No read fails, and none hangs. With $ONLY_STRIPES_CRAWL it reads 4 MiB/s, but small reads do not wait. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int is_victim, only_stripes;
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t served = PTHREAD_COND_INITIALIZER;
static unsigned long next_ticket, serving;

__attribute__((constructor)) static void find_victim(int count, char **words) {
    is_victim = count > 3 && !strcmp(words[1], "server") && !strcmp(words[3], "0");
    only_stripes = getenv("ONLY_STRIPES_CRAWL") != NULL;
}

static void wait_for_the_disk(size_t bytes) {
    if (only_stripes && bytes < 65536) return;
    pthread_mutex_lock(&lock);
    for (unsigned long ticket = next_ticket++; ticket != serving;) pthread_cond_wait(&served, &lock);
    pthread_mutex_unlock(&lock);
    if (!access(getenv("CRAWLING"), F_OK)) usleep(bytes * 1000000 >> (only_stripes ? 22 : 23));
    pthread_mutex_lock(&lock);
    serving++;
    pthread_cond_broadcast(&served);
    pthread_mutex_unlock(&lock);
}

ssize_t pread64(int file, void *into, size_t bytes, off64_t offset) {
    char link[64], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (is_victim && readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".sealed")) wait_for_the_disk(bytes);
    return ((ssize_t (*)(int, void *, size_t, off64_t))dlsym(RTLD_NEXT, "pread64"))(file, into, bytes, offset);
}
