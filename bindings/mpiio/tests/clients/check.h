/* What the clients share. Each has four ranks. */
#include <mpi.h>
#include <stdio.h>
#include <string.h>

enum { RANKS = 4 };
static int rank;

#define CHECK(holds)                                                                               \
    do {                                                                                           \
        if (holds) break;                                                                          \
        fprintf(stderr, "rank %d, line %d: not so: %s\n", rank, __LINE__, #holds);                 \
        MPI_Abort(MPI_COMM_WORLD, 1);                                                              \
    } while (0)
#define OK(call) CHECK((call) == 0)

static inline void begin(void) {
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
}
