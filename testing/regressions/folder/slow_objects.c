/* LD_PRELOAD: opening a checkpoint's file, other than its description, takes 2 s. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fnmatch.h>
#include <stdarg.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

long syscall(long number, ...) {
    static long (*real)(long, ...);
    if (!real) real = dlsym(RTLD_NEXT, "syscall");
    va_list list;
    long a[6];
    va_start(list, number);
    for (int i = 0; i < 6; i++) a[i] = va_arg(list, long);
    va_end(list);
    if (number == SYS_openat2 && !fnmatch("f.sheaf/[0-9]*/*", (char *)a[1], 0) && !strstr((char *)a[1], "description")) sleep(2);
    return real(number, a[0], a[1], a[2], a[3], a[4], a[5]);
}
