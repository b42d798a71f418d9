/* LD_PRELOAD: every read of an access control list fails. */
#include <errno.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t fgetxattr(int fd, const char *name, void *value, size_t size) {
    if (strcmp(name, "system.posix_acl_access")) return syscall(SYS_fgetxattr, fd, name, value, size);
    errno = EIO;
    return -1;
}
