/* The layer's allocator: the system's, with a reserve for small blocks.
 *
 * A small allocation that fails ends the process, and a collective call needs several even in order
 * to tell the other ranks that it has failed. What grows with a call's input is checked. But a task's
 * state is not, and is as large as the compiler makes it. So larger blocks have a reserve of their own.
 *
 * The linker sends all of this library's calls here, and nobody else's. A Rust allocator would not do,
 * since the standard library goes round that for the records of its threads.
 * So no block may be left to MPI or to the C library to free. */
#include <errno.h>
#include <malloc.h>
#include <pthread.h>
#include <stdbool.h>
#include <stdint.h>
#include <string.h>

void *__real_malloc(size_t size);
void *__real_calloc(size_t count, size_t size);
void *__real_realloc(void *block, size_t size);
int __real_posix_memalign(void **block, size_t alignment, size_t size);
void __real_free(void *block);

/* The first slabs are for blocks that are smaller than a slab. A larger one takes a run of the others. */
enum { SLAB = 32 << 10, SHARED_SLABS = 64, SLABS = 96, SMALLEST_BLOCK = 16, LARGEST_BLOCK = 8 * SLAB, PAGE = 4096 };

/* It takes no memory until it is touched. */
static _Alignas(PAGE) char reserve[SLABS][SLAB];

/* A slab's blocks have one size, a power of two. It can be given another once all are back.
 * Each slab of a run has only `block_size`, which is the whole run's. */
static struct slab {
    size_t block_size, blocks_out;
    /* How many bytes at its start have been handed out, and a list of the blocks that are back. */
    size_t used;
    void **returned;
} slabs[SLABS];
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;

/* Null if the block is the system's. */
static struct slab *slab_of(const void *block) {
    uintptr_t offset = (uintptr_t)block - (uintptr_t)reserve;
    return offset < sizeof reserve ? &slabs[offset / SLAB] : NULL;
}

static struct slab *slab_with_room(size_t block_size) {
    struct slab *idle = NULL;
    for (struct slab *it = slabs; it < slabs + SHARED_SLABS; it++) {
        bool has_room = it->returned || it->used < SLAB;
        if (it->block_size == block_size && has_room) return it;
        if (it->blocks_out == 0 && !idle) idle = it;
    }
    if (idle) *idle = (struct slab){.block_size = block_size};
    return idle;
}

static void *take_run(size_t count) {
    size_t idle = 0, end = SHARED_SLABS;
    pthread_mutex_lock(&lock);
    while (idle < count && end < SLABS) idle = slabs[end++].block_size ? 0 : idle + 1;
    for (size_t i = end - idle; idle == count && i < end; i++) slabs[i].block_size = count * SLAB;
    pthread_mutex_unlock(&lock);
    return idle == count ? reserve[end - count] : NULL;
}

/* Null if the block is too large, or the reserve is spent. */
static void *take(size_t size, size_t alignment) {
    if (size > LARGEST_BLOCK || alignment > PAGE) return NULL;
    if (size >= SLAB) return take_run((size + SLAB - 1) / SLAB);
    size_t block_size = SMALLEST_BLOCK;
    while (block_size < size || block_size < alignment) block_size *= 2;
    void *block = NULL;
    pthread_mutex_lock(&lock);
    struct slab *slab = slab_with_room(block_size);
    if (slab && slab->returned) {
        block = slab->returned;
        slab->returned = *slab->returned;
    } else if (slab) {
        block = &reserve[slab - slabs][slab->used];
        slab->used += block_size;
    }
    if (slab) slab->blocks_out++;
    pthread_mutex_unlock(&lock);
    return block;
}

void __wrap_free(void *block) {
    struct slab *slab = slab_of(block);
    if (!slab) return __real_free(block);
    pthread_mutex_lock(&lock);
    if (slab >= slabs + SHARED_SLABS) {
        memset(slab, 0, slab->block_size / SLAB * sizeof *slab);
    } else {
        *(void **)block = slab->returned;
        slab->returned = block;
        slab->blocks_out--;
    }
    pthread_mutex_unlock(&lock);
}

void *__wrap_malloc(size_t size) {
    return __real_malloc(size) ?: take(size, 1);
}

void *__wrap_calloc(size_t count, size_t size) {
    void *block = __real_calloc(count, size);
    if (block || __builtin_mul_overflow(count, size, &size)) return block;
    block = take(size, 1);
    return block ? memset(block, 0, size) : NULL;
}

int __wrap_posix_memalign(void **block, size_t alignment, size_t size) {
    int number = __real_posix_memalign(block, alignment, size);
    if (number != ENOMEM) return number;
    *block = take(size, alignment);
    return *block ? 0 : ENOMEM;
}

void *__wrap_realloc(void *block, size_t size) {
    if (!block) return __wrap_malloc(size);
    struct slab *slab = slab_of(block);
    void *moved = slab ? NULL : __real_realloc(block, size);
    /* With no size, the system has freed the block. */
    if (moved || (!slab && size == 0)) return moved;
    moved = __wrap_malloc(size);
    if (!moved) return NULL;
    size_t old_size = slab ? slab->block_size : malloc_usable_size(block);
    memcpy(moved, block, old_size < size ? old_size : size);
    __wrap_free(block);
    return moved;
}
