/* closing_library_user STATUS PATH PATH   Saves through closing_library.c, and exits with STATUS. */
#include <mpi.h>
#include <stdlib.h>

void save(char **paths);

int main(int count, char **words) {
    MPI_Init(&count, &words);
    save(words + 2);
    return atoi(words[1]);
}
