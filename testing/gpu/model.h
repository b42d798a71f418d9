/* What a model does with its GPU. The tests in C, Fortran and Python all use this. */
#include "driver.h"

#include <stdio.h>
#include <stdlib.h>

#define CHECK(holds) ((holds) ? (void)0 : (fprintf(stderr, "%s:%d: not so: %s\n", __FILE__, __LINE__, #holds), exit(1)))
#define CUDA(call) do { int code = call; if (code) fprintf(stderr, "%s:%d: CUDA gave %d\n", __FILE__, __LINE__, code), exit(1); } while (0)

enum place { ON_DEVICE, ON_HOST, IN_POOL, ON_LAST_DEVICE, MANAGED, PINNED, PLACES };

/* A stream of the first device, for which no other waits. */
extern stream model_stream;

void model_start(void);
void *model_allocate(size_t bytes, int place);
/* Copies between any two places, when all that has been launched has ended. */
void model_copy(void *to, const void *from, size_t bytes);
/* Launches a kernel that takes so long. */
void model_spin(double seconds);
/* Launches a kernel after which `to`, in this place, has the bytes that the host has at `from` now. */
void model_launch(void *to, int place, const void *from, size_t bytes);
