/* Whether the ranks of an open mean one file. */
#ifndef SHEAF_MPIIO_SAME_FILE_H
#define SHEAF_MPIIO_SAME_FILE_H

#include "shim.h"

/* Collective. Says why, if the ranks' paths lead to several files and any of those is Sheaf's. Rank zero has found the `route`. */
bool are_several_files(MPI_Comm comm, const char *path, const struct route *route);

#endif
