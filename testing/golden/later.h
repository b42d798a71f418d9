/* What later_files.c and mpi_file.c agree on. Like them, it must never change. */
#include <stdint.h>

/* A file of variables, one after another. Its checkpoints are 1, 2 and 4. Each, N, has every Nth variable and inherits the rest. */
enum { VARIABLES = 24, VALUES = 6000 };

/* Mostly one value, so that a store compresses well. Every 97th is its own place. */
static inline int32_t value_at(int64_t place, int64_t number) { return place % 97 == 0 ? place + number : number * 0x01010101; }
