/* While the file $LACK exists, the process gets no buffer of 64 KiB. MPICH's UCX would bypass this. */
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/mman.h>

#include "fired.h"

void *mmap(void *address, size_t length, int access, int flags, int fd, off_t offset) {
    if (length == 64 << 10 && flags & MAP_ANONYMOUS && access & PROT_WRITE && faccessat(AT_FDCWD, getenv("LACK"), F_OK, 0) == 0) {
        fire("no window", "mmap");
        return errno = ENOMEM, MAP_FAILED;
    }
    return (void *)syscall(SYS_mmap, address, length, access, flags, fd, offset);
}
