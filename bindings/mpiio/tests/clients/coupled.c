/* coupled [PATH]: one program of a coupled run. With a path, each of its five ranks opens that file
 * alone, and writes a letter. Without, it checks that no message has come which it does not expect. */
#include "check.h"
#include <unistd.h>

int main(int count, char **arguments) {
    MPI_File file;
    MPI_Comm own;
    begin();
    /* At once, while other ranks may still be starting. */
    if (count > 1)
        OK(MPI_File_open(MPI_COMM_SELF, arguments[1], MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file));
    MPI_Comm_split(MPI_COMM_WORLD, count, 0, &own);
    MPI_Comm_rank(own, &rank);
    if (count > 1) {
        OK(MPI_File_write_at(file, rank, &(char){'a' + rank}, 1, MPI_CHAR, MPI_STATUS_IGNORE));
        CHECK(access(arguments[1], F_OK) != 0);
        MPI_Barrier(own);
        OK(MPI_File_close(&file));
        MPI_Barrier(own);
        char found[8] = "";
        FILE *plain = fopen(arguments[1], "r");
        CHECK(plain && fgets(found, sizeof found, plain) && strcmp(found, "abcde") == 0);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    int has_message;
    MPI_Iprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &has_message, MPI_STATUS_IGNORE);
    CHECK(!has_message);
    return MPI_Finalize();
}
