/* What HDF5 writes at every close, although the program has changed nothing: the superblock, its extension, and
 * the lists of free space. They are known by their bytes, since the file format lasts and HDF5's functions change. */
#include "shim.h"

#include <string.h>

/* That of version 1. A write that also has the root group is longer. */
enum { LONGEST_SUPERBLOCK = 100 };
/* HDF5 has up to twelve managers of free space, each with a header and a list. */
enum { MOST_BLOCKS = 64 };

/* The kinds of an object header's messages. Only the superblock's extension has the last five. */
enum { UNUSED = 0, CONTINUATION = 16, SHARED_TABLE = 15, TREE_SIZES = 19, DRIVER = 20, FILE_SPACE = 23, CACHE_IMAGE = 24 };

/* The flags of an object header of version 2. */
enum { WIDTH_OF_SIZE = 3, HAS_CREATION_ORDER = 4, HAS_LIMITS = 16, HAS_TIMES = 32 };
enum { SIGNATURE_LENGTH = 4, CHECKSUM_LENGTH = 4, OLD_PREFIX_LENGTH = 16, SHORTEST_LINK = 8 };

struct block {
    const uint8_t *bytes;
    size_t length;
};

/* How each message begins. Its kind comes first, and then two bytes for its length. */
struct heading {
    size_t kind_length, length;
};
static const struct heading OLD = {2, 8}, NEW_PLAIN = {1, 4}, NEW_ORDERED = {1, 6};

static bool begins_with(struct block block, const char *signature) {
    return block.length >= strlen(signature) && memcmp(block.bytes, signature, strlen(signature)) == 0;
}

/* Whether the extension's messages fill the block from `start` to `end`, but for a gap that is too short for one. */
static bool has_extension_messages(struct block block, size_t start, size_t end, struct heading heading) {
    bool has_own = false, leads_on = false, has_hole = false;
    while (start + heading.length <= end) {
        const uint8_t *message = block.bytes + start, *length = message + heading.kind_length;
        int kind = heading.kind_length == 2 ? message[0] | message[1] << 8 : message[0];
        size_t size = length[0] | length[1] << 8;
        /* An array of small integers would otherwise pass for empty messages. */
        if (kind != UNUSED && size == 0) return false;
        switch (kind) {
        case SHARED_TABLE: case TREE_SIZES: case DRIVER: case FILE_SPACE: case CACHE_IMAGE:
            has_own = true;
            break;
        case CONTINUATION: leads_on = true; break;
        case UNUSED: has_hole |= size >= SHORTEST_LINK; break;
        default: return false;
        }
        start += heading.length + size;
    }
    /* A first part may only lead to the next. With a hole, it may be a group's from which something was deleted. */
    return start <= end && (has_own || (leads_on && !has_hole));
}

static size_t start_of_messages(uint8_t flags) {
    return SIGNATURE_LENGTH + 2 + (1 << (flags & WIDTH_OF_SIZE)) + (flags & HAS_TIMES ? 16 : 0) + (flags & HAS_LIMITS ? 4 : 0);
}

/* Whether the block is the first part of the extension's object header, or a later one. */
static bool is_of_extension(struct block block) {
    if (block.length < OLD_PREFIX_LENGTH) return false;
    size_t checksum_at = block.length - CHECKSUM_LENGTH;
    if (begins_with(block, "OHDR")) {
        uint8_t flags = block.bytes[SIGNATURE_LENGTH + 1];
        size_t start = start_of_messages(flags);
        return has_extension_messages(block, start, checksum_at, flags & HAS_CREATION_ORDER ? NEW_ORDERED : NEW_PLAIN);
    }
    if (begins_with(block, "OCHK"))
        return has_extension_messages(block, SIGNATURE_LENGTH, checksum_at, NEW_PLAIN) ||
               has_extension_messages(block, SIGNATURE_LENGTH, checksum_at, NEW_ORDERED);
    /* In the old format, the first part begins with its version, and a later one with a message. */
    return has_extension_messages(block, block.bytes[0] == 1 ? OLD_PREFIX_LENGTH : 0, block.length, OLD);
}

static bool is_bookkeeping(struct block block) {
    if (begins_with(block, HDF5_SIGNATURE)) return block.length <= LONGEST_SUPERBLOCK;
    return begins_with(block, "FSHD") || begins_with(block, "FSSE") || is_of_extension(block);
}

/* HDF5 writes its metadata as bytes, a block at a time, or else collectively, as one list of blocks. Gives
 * their number, which is zero for a write of any other form. */
static int find_blocks(const void *buffer, MPI_Count count, MPI_Datatype type, struct block found[MOST_BLOCKS]) {
    found[0] = (struct block){buffer, count};
    if (type == MPI_BYTE) return buffer ? 1 : 0;

    int combiner;
#if MPI_VERSION >= 4
    /* The older call refuses a type that was made with large counts. */
    MPI_Count integers, blocks, large_counts, parts;
    PMPI_Type_get_envelope_c(type, &integers, &blocks, &large_counts, &parts, &combiner);
    if (large_counts > 0) return 0;
#else
    int integers, blocks, parts;
    PMPI_Type_get_envelope(type, &integers, &blocks, &parts, &combiner);
#endif
    if (count != 1 || combiner != MPI_COMBINER_HINDEXED || blocks > MOST_BLOCKS) return 0;

    int count_and_lengths[1 + MOST_BLOCKS];
    MPI_Aint starts[MOST_BLOCKS];
    MPI_Datatype part;
    PMPI_Type_get_contents(type, integers, blocks, 1, count_and_lengths, starts, &part);
    bool has_bytes = part == MPI_BYTE;
    drop_type(part);
    for (int i = 0; i < blocks; i++)
        found[i] = (struct block){(void *)((uintptr_t)buffer + starts[i]), count_and_lengths[1 + i]};
    return has_bytes ? blocks : 0;
}

bool is_hdf5_bookkeeping(const void *buffer, MPI_Count count, MPI_Datatype type) {
    struct block blocks[MOST_BLOCKS];
    int found = find_blocks(buffer, count, type, blocks);
    for (int i = 0; i < found; i++)
        if (!is_bookkeeping(blocks[i])) return false;
    return found > 0;
}
