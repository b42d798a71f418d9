/* Ending a program whose MPI is not the one that this library was built for.
 *
 * Open MPI's handles are addresses and MPICH's are numbers, so the first call that takes one would crash.
 * Both libraries are loaded by then. The program's is the one that the caller of MPI_Init is linked to. */
#include "shim.h"

#include <unistd.h>

#ifdef OPEN_MPI
enum { IS_FOR_OPEN_MPI = true };
#define OTHER_LAYER "libsheaf_mpiio_mpich.so if that is MPICH"
#else
enum { IS_FOR_OPEN_MPI = false };
#define OTHER_LAYER "libsheaf_mpiio_openmpi.so"
#endif

/* What the object at `address` and its own dependencies have under `name`. The program itself has no
 * handle by its path, and its libraries come first in any search. */
static void *find_beneath(const void *address, const char *name) {
    Dl_info place;
    void *object = dladdr(address, &place) ? dlopen(place.dli_fname, RTLD_LAZY | RTLD_NOLOAD) : NULL;
    void *found = dlsym(object ?: RTLD_DEFAULT, name);
    if (object) dlclose(object);
    dlerror();
    return found;
}

void refuse_wrong_mpi(const void *caller) {
    Dl_info mpi, own;
    void *in_mpi = find_beneath(caller, "PMPI_Get_library_version");
    if (!in_mpi || !dladdr(in_mpi, &mpi) || !dladdr(refuse_wrong_mpi, &own)) return;
    if ((find_beneath(in_mpi, "ompi_mpi_comm_world") != NULL) == IS_FOR_OPEN_MPI) return;
    fprintf(stderr, "sheaf: ending the job, since %s was built for another MPI than the program's, %s. Load "
                    OTHER_LAYER ", or build a layer with `make mpiio MPIS=name MPICC=/path/to/mpicc`\n",
            own.dli_fname, mpi.dli_fname);
    _exit(1);
}
