/* subfiling_stub MODE   Opens the file rst, to read (r) or write (w), from a function that is named like that of HDF5's
 * subfiling driver. No package has an HDF5 with that driver. */
#include <mpi.h>
#include <stdio.h>

__attribute__((noipa)) int H5_open_subfiling_stub_file(int mode) {
    MPI_File file;
    if (MPI_File_open(MPI_COMM_WORLD, "rst", mode, MPI_INFO_NULL, &file)) return 1;
    if (mode != MPI_MODE_RDONLY) MPI_File_set_size(file, 0);
    return MPI_File_close(&file);
}

int main(int count, char **words) {
    MPI_Init(&count, &words);
    int error = H5_open_subfiling_stub_file(*words[1] == 'r' ? MPI_MODE_RDONLY : MPI_MODE_RDWR | MPI_MODE_CREATE);
    printf("0 open %s\n", error ? "refused" : "ok");
    return MPI_Finalize();
}
