/* LD_PRELOAD, in a rank that does not lead its node: fires when the rank dials another host, which it does only for a strand. */
#define _GNU_SOURCE
#include <sys/socket.h>

#include "fired.h"

int connect(int fd, __CONST_SOCKADDR_ARG to, socklen_t length) {
    if (to.__sockaddr__->sa_family != AF_UNIX) fire("a strand", "a rank that is no leader");
    return syscall(SYS_connect, fd, to.__sockaddr__, length);
}
