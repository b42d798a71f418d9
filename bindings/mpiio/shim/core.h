/* Where the shim and the Rust crate meet: src/ffi.rs, src/file.rs and src/mpi.rs must agree. */
#ifndef SHEAF_MPIIO_CORE_H
#define SHEAF_MPIIO_CORE_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

struct core_file;

/* Communicators and datatypes are passed as Fortran's handles. */
struct comm {
    int handle;
    uint32_t rank, size;
};

struct mode {
    bool is_valid, reads, writes, create, exclusive, truncate, append, delete_on_close;
};

struct transfer {
    bool writes, together;
};

enum whence { FROM_START, FROM_POINTER, FROM_END };

enum constructor {
    UNKNOWN,
    PREDEFINED,
    SAME,
    CONTIGUOUS,
    VECTOR,
    BYTE_VECTOR,
    INDEXED,
    BYTE_INDEXED,
    INDEXED_BLOCK,
    BYTE_INDEXED_BLOCK,
    STRUCT,
    SUBARRAY,
    DISTRIBUTED_ARRAY,
};

struct description {
    enum constructor constructor;
    int64_t size, extent, true_extent;
    int64_t *numbers;
    size_t number_count;
    int *parts;
    size_t part_count;
};

/* Those that return an int give zero, or what mpi_class() makes an error class of. */
int core_open(struct comm comm, const char *name, struct mode mode, struct core_file **file);
int core_close(struct core_file *file);
int core_finalize(struct core_file *file);
uint64_t core_draft(struct core_file *file);
int core_delete(const char *name);
int core_transfer(struct core_file *file, struct transfer transfer, const int64_t *offset,
                  const void *buffer, int64_t count, int datatype, uint64_t *moved);
int core_set_view(struct core_file *file, int64_t displacement, int elementary, int tile,
                  bool is_native);
int core_seek(struct core_file *file, int64_t offset, enum whence whence);
int64_t core_position(struct core_file *file);
int core_byte_offset(struct core_file *file, int64_t offset, int64_t *byte);
int core_size(struct core_file *file, int64_t *size);
int core_resize(struct core_file *file, int64_t size, bool only_grows);
int core_sync(struct core_file *file);
int core_settle(struct core_file *file, bool together);
uint64_t core_capacity(struct core_file *file, const uint64_t *wanted);

#endif
