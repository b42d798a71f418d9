/* A libcuda.so.1 without a GPU. Its device's addresses fault if the host touches them. It says nothing about the real driver. */
#include "stand_in.h"

#include <stdint.h>
#include <sys/mman.h>

enum { INVALID_VALUE = 1, NOT_INITIALIZED = 3, ILLEGAL_ADDRESS = 700 };
enum { MEMORY_TYPE = 2, IS_MANAGED = 8, HOST_MEMORY = 1, DEVICE_MEMORY = 2 };

static char *memory;
static int has_failed;

void *stand_in_allocate(int place) {
    if (!memory) {
        memory = mmap(NULL, PLACES * BYTES_IN_A_PLACE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        CHECK(!mprotect(memory, BYTES_IN_A_PLACE, PROT_NONE));
    }
    return memory + place * BYTES_IN_A_PLACE;
}

void stand_in_fail(void) { has_failed = 1; }

int cuPointerGetAttributes(unsigned count, const int *asked, unsigned **into, uint64_t address) {
    uint64_t place = (address - (uintptr_t)memory) / BYTES_IN_A_PLACE;
    if (!memory || has_failed) return has_failed ? ILLEGAL_ADDRESS : NOT_INITIALIZED;
    for (unsigned at = 0; at < count; at++) {
        if (asked[at] == MEMORY_TYPE) *into[at] = place >= PLACES ? 0 : place == PINNED ? HOST_MEMORY : DEVICE_MEMORY;
        else if (asked[at] == IS_MANAGED) *into[at] = place == MANAGED;
        else return INVALID_VALUE;
    }
    return 0;
}
