/* Reads that pass the end of a stored file. */
#ifndef SHEAF_MPIIO_SHORT_READS_H
#define SHEAF_MPIIO_SHORT_READS_H

#include "shim.h"

/* Follows a read that has `moved` so many bytes. Gives the count to report, and fills the buffer as far as that. */
uint64_t complete_short_read(const struct file *file, const struct call *call, uint64_t moved);

/* In src/ffi.rs. Puts zeros in the call's buffer from its byte `moved` on, and sets that to the buffer's size. */
int core_fill_rest(const struct call *call, uint64_t *moved);

#endif
