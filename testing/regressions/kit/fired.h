/* How a preloaded fault tells the kit that it has fired. `verdict` in kit.py takes a script for missed unless each of its
 * faults has. A mark is a symbolic link, since making one needs neither memory nor a free descriptor. */
#pragma once
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static inline void mark(const char *state, const char *fault, const char *detail) {
#ifdef HAS_MARKS
    extern const char marks_folder[] __attribute__((visibility("hidden")));
    size_t length = strlen(marks_folder) + 1;
    char link[length + 240];
    int saved = errno;
    snprintf(link, sizeof link, "%s/%s %.200s", marks_folder, state, fault);
    for (char *slash = link + length; (slash = strchr(slash, '/'));) *slash = '|';
    syscall(SYS_symlinkat, *detail ? detail : "-", AT_FDCWD, link);
    errno = saved;
#endif
}

/* From now on this fault must fire. Without any such call, it is enough that one fault of the library does. */
static inline void arm(const char *fault) { mark("armed", fault, ""); }

/* The script's log shows the first `where` of each fault. */
static inline void fire(const char *fault, const char *where) { mark("fired", fault, where); }
