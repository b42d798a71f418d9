/* With ROMIO's hint romio_no_indep_rw, a rank that is no aggregator opens the file only when it first needs to.
 *
 *   PATH save STEP   saves the number of the step for each rank
 *   PATH read HINT   opens the file with that value of the hint, waits for the file "go", and prints this rank's number */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int main(int count, char **words) {
    MPI_Init(&count, &words);
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
    int rank, step = atoi(words[3]);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_File file;
    if (strcmp(words[2], "save") == 0) {
        MPI_File_open(MPI_COMM_WORLD, words[1], MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
        MPI_File_write_at_all(file, rank * sizeof step, &step, 1, MPI_INT, MPI_STATUS_IGNORE);
    } else {
        MPI_Info hints;
        MPI_Info_create(&hints);
        MPI_Info_set(hints, "romio_no_indep_rw", words[3]);
        MPI_File_open(MPI_COMM_WORLD, words[1], MPI_MODE_RDONLY, hints, &file);
        MPI_Barrier(MPI_COMM_WORLD);
        fclose(fopen("ready", "w"));
        while (access("go", F_OK) != 0) usleep(10000);
        MPI_File_read_at(file, rank * sizeof step, &step, 1, MPI_INT, MPI_STATUS_IGNORE);
        printf("%d\n", step);
    }
    MPI_File_close(&file);
    MPI_Finalize();
}
