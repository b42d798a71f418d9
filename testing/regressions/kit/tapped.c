/* LD_PRELOAD: Sheaf's connections to 127.0.0.1 go to the relay of tap.py, at the port $TAP_PORT.
 * The last two bytes of their own address tell the relay which port was meant. */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <dlfcn.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int connect(int fd, const struct sockaddr *address, socklen_t length) {
    Dl_info caller;
    int is_sheafs = dladdr(__builtin_return_address(0), &caller) && strstr(caller.dli_fname, "libsheaf");
    if (!is_sheafs || address->sa_family != AF_INET) return syscall(SYS_connect, fd, address, length);
    struct sockaddr_in to = *(const struct sockaddr_in *)address;
    struct sockaddr_in from = {.sin_family = AF_INET, .sin_addr.s_addr = htonl(0x7f010000 | ntohs(to.sin_port))};
    if (bind(fd, (struct sockaddr *)&from, sizeof from)) return -1;
    to.sin_addr.s_addr = htonl(INADDR_LOOPBACK);
    to.sin_port = htons(atoi(getenv("TAP_PORT")));
    return syscall(SYS_connect, fd, &to, sizeof to);
}
