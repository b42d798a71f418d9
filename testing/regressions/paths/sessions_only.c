/* LD_PRELOAD: the layer is told that MPI_Init has not been called, as in a program that has only a session. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <string.h>

int PMPI_Initialized(int *is_so) {
    int code = ((int (*)(int *))dlsym(RTLD_NEXT, __func__))(is_so);
    Dl_info caller;
    if (dladdr(__builtin_return_address(0), &caller) && strstr(caller.dli_fname, "libsheaf_mpiio")) *is_so = 0;
    return code;
}
