/* Plays a disk that takes one large write at a time, at 10 MB/s. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <unistd.h>

ssize_t pwrite64(int file, const void *bytes, size_t length, off_t offset) {
    static pthread_mutex_t disk = PTHREAD_MUTEX_INITIALIZER;
    if (length >= 1 << 18) {
        pthread_mutex_lock(&disk);
        usleep(length / 10);
        pthread_mutex_unlock(&disk);
    }
    return ((__typeof__(&pwrite64))dlsym(RTLD_NEXT, "pwrite64"))(file, bytes, length, offset);
}
