/* Uses the library's reserve, linked with a system allocator that has nothing. */
#include <assert.h>
#include <errno.h>
#include <stdlib.h>
#include <string.h>

void *__wrap_malloc(size_t size), *__wrap_realloc(void *block, size_t size), __wrap_free(void *block);

void *__real_malloc(size_t size) { return NULL; }
void *__real_calloc(size_t count, size_t size) { return NULL; }
void *__real_realloc(void *block, size_t size) { return NULL; }
int __real_posix_memalign(void **block, size_t alignment, size_t size) { return ENOMEM; }
void __real_free(void *block) { assert(!block); }

static unsigned char *blocks[256];
static size_t sizes[256];

/* Takes blocks from `first` on until one is refused, and gives the place of that one. */
static int take_all(int first, size_t size) {
    while ((blocks[first] = __wrap_malloc(size))) first++;
    return first;
}

int main(void) {
    /* No block overlaps another, and each keeps its bytes when it is resized. */
    for (int step = 0; step < 20000; step++) {
        int i = rand() % 24;
        size_t size = 1 + rand() % (rand() % 2 ? 256 << 10 : 40 << 10);
        unsigned char *moved = __wrap_realloc(blocks[i], size);
        if (!moved) moved = blocks[i], size = sizes[i];
        for (size_t at = 0; at < size && at < sizes[i]; at += 509) assert(moved[at] == i);
        if (rand() % 2) __wrap_free(moved), moved = NULL, size = 0;
        blocks[i] = moved ? memset(moved, i, size) : NULL, sizes[i] = size;
    }
    for (int i = 0; i < 24; i++) __wrap_free(blocks[i]);

    /* All of it is back, and large blocks take nothing from small ones. */
    assert(!__wrap_malloc((256 << 10) + 1));
    assert(take_all(0, 256 << 10) == 4);
    assert(take_all(4, 16 << 10) == 4 + 128);
}
