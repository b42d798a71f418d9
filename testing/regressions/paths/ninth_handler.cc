/* ninth_handler N   Makes error handlers of N functions. The last is the default for files, and throws. Prints "ok" if a failed open does. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

template <int number> static void throw_number(MPI_File *, int *, ...) {
    throw number;
}

static MPI_File_errhandler_function *const FUNCTIONS[] = {
    throw_number<1>, throw_number<2>, throw_number<3>, throw_number<4>, throw_number<5>,
    throw_number<6>, throw_number<7>, throw_number<8>, throw_number<9>,
};

int main(int count, char **words) {
    MPI_Errhandler handler = MPI_ERRORS_RETURN;
    MPI_File file;
    MPI_Init(&count, &words);
    int last = atoi(words[1]);
    for (int at = 0; at < last; at++) MPI_File_create_errhandler(FUNCTIONS[at], &handler);
    MPI_File_set_errhandler(MPI_FILE_NULL, handler);
    try {
        MPI_File_open(MPI_COMM_WORLD, "missing", MPI_MODE_RDONLY, MPI_INFO_NULL, &file);
    } catch (int number) {
        dprintf(1, "0 caught %s\n", number == last ? "ok" : "ERR_wrong_handler");
    }
    return MPI_Finalize();
}
