/* What the tests may ask of the stand-in for CUDA's driver. */
#include <stdio.h>
#include <stdlib.h>

#define CHECK(holds) ((holds) ? (void)0 : (fprintf(stderr, "%s:%d: not so: %s\n", __FILE__, __LINE__, #holds), exit(1)))

enum { ON_DEVICE, MANAGED, PINNED, PLACES, BYTES_IN_A_PLACE = 1 << 16 };

/* All the memory that there is in a place. The first call initialises the driver. */
void *stand_in_allocate(int place);
/* From now on the driver answers only with an error, as it may after a kernel's fault. */
void stand_in_fail(void);
