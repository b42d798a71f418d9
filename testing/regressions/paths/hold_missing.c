/* LD_PRELOAD: once the file HOLD.armed exists, lets HOLD_SKIP looks at "rst" find it missing. After the next such look
 * it makes HOLD.ready, and waits for HOLD. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static int after(const char *path, int result) {
    static int seen;
    int error = errno;
    char name[4200];
    snprintf(name, sizeof name, "%s.armed", getenv("HOLD"));
    if (result < 0 && !strcmp(path, "rst") && !access(name, F_OK) && seen++ == atoi(getenv("HOLD_SKIP"))) {
        snprintf(name, sizeof name, "%s.ready", getenv("HOLD"));
        fclose(fopen(name, "w"));
        while (access(getenv("HOLD"), F_OK)) usleep(10000);
    }
    errno = error;
    return result;
}

int fstatat64(int dir, const char *path, struct stat64 *found, int flags) {
    return after(path, ((__typeof__(&fstatat64))dlsym(RTLD_NEXT, "fstatat64"))(dir, path, found, flags));
}

int fstatat(int dir, const char *path, struct stat *found, int flags) {
    return after(path, ((__typeof__(&fstatat))dlsym(RTLD_NEXT, "fstatat"))(dir, path, found, flags));
}
