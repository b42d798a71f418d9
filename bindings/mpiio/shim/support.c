/* What src/mpi.rs asks of MPI. */
#include "shim.h"

#include <stdlib.h>
#include <string.h>

const int64_t shim_order_c = MPI_ORDER_C;
const int64_t shim_distribute_none = MPI_DISTRIBUTE_NONE;
const int64_t shim_distribute_block = MPI_DISTRIBUTE_BLOCK;

uint64_t shim_sum(int comm, uint64_t value) {
    PMPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_INT64_T, MPI_SUM, MPI_Comm_f2c(comm));
    return value;
}

void shim_max_each(int comm, uint64_t *values, size_t count) {
    /* Flipping the top bit makes MPI's maximum of signed numbers give that of the unsigned ones, so
     * nothing depends on how an MPI compares unsigned numbers. */
    for (size_t i = 0; i < count; i++) values[i] ^= UINT64_C(1) << 63;
    PMPI_Allreduce(MPI_IN_PLACE, values, count, MPI_INT64_T, MPI_MAX, MPI_Comm_f2c(comm));
    for (size_t i = 0; i < count; i++) values[i] ^= UINT64_C(1) << 63;
}

void shim_gather_bytes(int handle, const void *mine, const int *lengths, void *all, bool to_all) {
    MPI_Comm comm = MPI_Comm_f2c(handle);
    int rank, size;
    PMPI_Comm_rank(comm, &rank);
    PMPI_Comm_size(comm, &size);
    int *starts = allocate(size * sizeof *starts);
    for (int i = 1; i < size; i++) starts[i] = starts[i - 1] + lengths[i - 1];
    if (to_all) PMPI_Allgatherv(mine, lengths[rank], MPI_BYTE, all, lengths, starts, MPI_BYTE, comm);
    else PMPI_Gatherv(mine, lengths[rank], MPI_BYTE, all, lengths, starts, MPI_BYTE, 0, comm);
    free(starts);
}

void shim_broadcast(int comm, void *bytes, size_t length) {
    PMPI_Bcast(bytes, length, MPI_BYTE, 0, MPI_Comm_f2c(comm));
}

void shim_gather(int comm, const void *mine, size_t length, void *all) {
    PMPI_Allgather(mine, length, MPI_BYTE, all, length, MPI_BYTE, MPI_Comm_f2c(comm));
}

/* How many arguments of each kind a datatype's constructor took. Only MPI 4 has large counts. */
struct envelope {
    int combiner;
    MPI_Count integers, addresses, counts, types;
};

static struct envelope envelope_of(MPI_Datatype type) {
    struct envelope it;
#if MPI_VERSION >= 4
    PMPI_Type_get_envelope_c(type, &it.integers, &it.addresses, &it.counts, &it.types,
                             &it.combiner);
#else
    int combiner, integers, addresses, types;
    PMPI_Type_get_envelope(type, &integers, &addresses, &types, &combiner);
    it = (struct envelope){combiner, integers, addresses, 0, types};
#endif
    return it;
}

static enum constructor constructor_of(MPI_Datatype type) {
    if (type == MPI_DATATYPE_NULL) return UNKNOWN;
    switch (envelope_of(type).combiner) {
    case MPI_COMBINER_NAMED:
    case MPI_COMBINER_F90_INTEGER:
    case MPI_COMBINER_F90_REAL:
    case MPI_COMBINER_F90_COMPLEX: return PREDEFINED;
    case MPI_COMBINER_DUP: return DUPLICATE;
    case MPI_COMBINER_RESIZED: return RESIZED;
    case MPI_COMBINER_CONTIGUOUS: return CONTIGUOUS;
    case MPI_COMBINER_VECTOR: return VECTOR;
    case MPI_COMBINER_HVECTOR: return BYTE_VECTOR;
    case MPI_COMBINER_INDEXED: return INDEXED;
    case MPI_COMBINER_HINDEXED: return BYTE_INDEXED;
    case MPI_COMBINER_INDEXED_BLOCK: return INDEXED_BLOCK;
    case MPI_COMBINER_HINDEXED_BLOCK: return BYTE_INDEXED_BLOCK;
    case MPI_COMBINER_STRUCT: return STRUCT;
    case MPI_COMBINER_SUBARRAY: return SUBARRAY;
    case MPI_COMBINER_DARRAY: return DISTRIBUTED_ARRAY;
    default: return UNKNOWN;
    }
}

/* A duplicate would copy MPI's list of all the blocks. A type made of no copies only refers to it. */
MPI_Datatype keep_type(MPI_Datatype type) {
    if (constructor_of(type) != PREDEFINED) PMPI_Type_contiguous(0, type, &type);
    return type;
}

MPI_Datatype copy_kept_type(MPI_Datatype kept) {
    if (constructor_of(kept) == PREDEFINED) return kept;
    int count;
    MPI_Aint no_address;
    MPI_Datatype original, copy;
    PMPI_Type_get_contents(kept, 1, 0, 1, &count, &no_address, &original);
    PMPI_Type_dup(original, &copy);
    PMPI_Type_free(&original);
    PMPI_Type_commit(&copy);
    return copy;
}

void drop_type(MPI_Datatype type) {
    if (constructor_of(type) != PREDEFINED) PMPI_Type_free(&type);
}

void *allocate(size_t size) {
    void *memory = calloc(1, size);
    if (!memory) PMPI_Abort(MPI_COMM_WORLD, MPI_ERR_NO_MEM);
    return memory;
}

/* MPI sorts a constructor's arguments by kind. This puts them back in order, unless there is no memory. */
static bool read_arguments(MPI_Datatype type, struct envelope has, struct description *into) {
    /* One block, with the widest elements first. */
    MPI_Count *counts = malloc((has.counts + has.addresses + has.types + 1) * sizeof(int64_t) +
                               has.integers * sizeof(int));
    if (!counts) return false;
    MPI_Aint *addresses = (MPI_Aint *)(counts + has.counts);
    MPI_Datatype *types = (MPI_Datatype *)(addresses + has.addresses);
    int *integers = (int *)(types + has.types);
#if MPI_VERSION >= 4
    PMPI_Type_get_contents_c(type, has.integers, has.addresses, has.counts, has.types, integers,
                             addresses, counts, types);
#else
    PMPI_Type_get_contents(type, has.integers, has.addresses, has.types, integers, addresses,
                           types);
#endif
    int before_counts = into->constructor == SUBARRAY            ? 1
                        : into->constructor == DISTRIBUTED_ARRAY ? 3
                                                                 : 0;
    int64_t *next = into->numbers;
    for (MPI_Count i = 0; i < before_counts; i++) *next++ = integers[i];
    for (MPI_Count i = 0; i < has.counts; i++) *next++ = counts[i];
    for (MPI_Count i = before_counts; i < has.integers; i++) *next++ = integers[i];
    for (MPI_Count i = 0; i < has.addresses; i++) *next++ = addresses[i];
    for (MPI_Count i = 0; i < has.types; i++) into->parts[i] = MPI_Type_c2f(types[i]);
    free(counts);
    return true;
}

void shim_describe(int handle, struct description *into) {
    MPI_Datatype type = MPI_Type_f2c(handle);
    enum constructor constructor = constructor_of(type);
    MPI_Count size = 0, extent = 0, true_extent = 0, lower_bound;
    if (constructor != UNKNOWN) {
        PMPI_Type_size_x(type, &size);
        PMPI_Type_get_extent_x(type, &lower_bound, &extent);
        PMPI_Type_get_true_extent_x(type, &lower_bound, &true_extent);
    }
    bool is_derived = constructor != UNKNOWN && constructor != PREDEFINED;
    struct envelope has = is_derived ? envelope_of(type) : (struct envelope){0};
    size_t numbers = has.integers + has.addresses + has.counts;
    *into = (struct description){constructor,
                                 size,
                                 extent,
                                 true_extent,
                                 calloc(numbers + 1, sizeof(int64_t)),
                                 numbers,
                                 calloc(has.types + 1, sizeof(int)),
                                 has.types,
                                 {{0}},
                                 {false, false}};
    if (constructor == PREDEFINED && size == 0) {
        /* Open MPI has these markers in Fortran, but its C header lacks them. */
        char name[MPI_MAX_OBJECT_NAME] = "";
        PMPI_Type_get_name(type, name, &(int){0});
        into->marks_bounds[0] = strcmp(name, "MPI_LB") == 0;
        into->marks_bounds[1] = strcmp(name, "MPI_UB") == 0;
    }
    if (constructor == PREDEFINED)
        describe_fields(type, envelope_of(type).combiner, size, into->fields);
    if (into->numbers && into->parts && (!is_derived || read_arguments(type, has, into))) return;
    free(into->numbers);
    free(into->parts);
    static int64_t no_numbers[1];
    static int no_parts[1];
    *into = (struct description){.constructor = TOO_LARGE, .numbers = no_numbers, .parts = no_parts};
}

void shim_release(struct description *description) {
    if (description->constructor == TOO_LARGE) return;
    for (size_t i = 0; i < description->part_count; i++)
        drop_type(MPI_Type_f2c(description->parts[i]));
    free(description->numbers);
    free(description->parts);
}
