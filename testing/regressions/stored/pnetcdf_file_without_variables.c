/* PATH [variable]. Saves a PnetCDF file that has only an attribute, or a variable too. With "show", prints that attribute. */
#include <pnetcdf.h>
#include <stdio.h>
#include <string.h>

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    int file, variable, step = 7, failed;
    if (argc > 2 && strcmp(argv[2], "show") == 0) {
        step = 0;
        failed = ncmpi_open(MPI_COMM_WORLD, argv[1], NC_NOWRITE, MPI_INFO_NULL, &file) || ncmpi_get_att_int(file, NC_GLOBAL, "step", &step);
        printf("%d\n", step);
    } else {
        failed = ncmpi_create(MPI_COMM_WORLD, argv[1], NC_CLOBBER, MPI_INFO_NULL, &file) ||
                 ncmpi_put_att_int(file, NC_GLOBAL, "step", NC_INT, 1, &step) ||
                 (argc > 2 && ncmpi_def_var(file, "t", NC_INT, 0, NULL, &variable)) || ncmpi_enddef(file);
    }
    failed = failed || ncmpi_close(file);
    MPI_Finalize();
    return failed;
}
