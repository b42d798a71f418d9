/* LD_PRELOAD: a kernel before 6.5, which has no pidfd for a socket's peer. The peer's number has passed to this process. */
#define _GNU_SOURCE
#include <errno.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { PEER_PIDFD = 77 };

int getsockopt(int fd, int level, int name, void *value, socklen_t *length) {
    if (level == SOL_SOCKET && name == PEER_PIDFD) return errno = ENOPROTOOPT, -1;
    int result = syscall(SYS_getsockopt, fd, level, name, value, length);
    if (!result && level == SOL_SOCKET && name == SO_PEERCRED) ((struct ucred *)value)->pid = getpid();
    return result;
}
