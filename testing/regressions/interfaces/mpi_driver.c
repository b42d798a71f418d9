/* mpi_driver COMMAND   Starts MPI, as a script does by importing mpi4py, and then runs the command. With CONTROL it starts no MPI. */
#include <mpi.h>
#include <stdlib.h>

int main(int count, char **words) {
    if (getenv("CONTROL")) return system(words[1]) != 0;
    MPI_Init(&count, &words);
    int status = system(words[1]);
    MPI_Finalize();
    return status != 0;
}
