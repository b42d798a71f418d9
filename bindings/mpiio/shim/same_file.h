/* Whether the ranks of an open mean one file. */
#ifndef SHEAF_MPIIO_SAME_FILE_H
#define SHEAF_MPIIO_SAME_FILE_H

#include "shim.h"

/* Collective. Says why, if the ranks' paths lead to several files, and some rank would not get its own. The `file` has its route. */
bool would_mix_files_up(const struct file *file, MPI_Comm comm, const char *path);

#endif
