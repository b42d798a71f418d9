/* second_thoughts FILE STEP...   Takes these steps on a netCDF-4 file, and exits with status 1 if one goes wrong.
 *   create, open, enddef, redef, abort, close   netCDF's calls. The first also defines a variable
 *   put1, put2   writes that value          show   prints it
 *   refused      an H5Fcreate that fails    empty  saves an empty file through MPI-IO itself
 *   delete       MPI_File_delete            remove the C library's
 *   handler      has H5close called at the exit */
#include <hdf5.h>
#include <netcdf.h>
#include <netcdf_par.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define IS(name) (strcmp(step, name) == 0)

static int rank, id, variable;

static void tidy_up(void) {
    H5close();
}

static int refuse(const char *path) {
    hid_t access = H5Pcreate(H5P_FILE_ACCESS), creation = H5Pcreate(H5P_FILE_CREATE);
    H5Pset_fapl_mpio(access, MPI_COMM_WORLD, MPI_INFO_NULL);
    H5Pset_alignment(access, 1, 1 << 20), H5Pset_userblock(creation, 512);
    return H5Fcreate(path, H5F_ACC_TRUNC, creation, access) >= 0;
}

static int save_empty(const char *path) {
    MPI_Comm comm;
    MPI_File file;
    MPI_Comm_dup(MPI_COMM_WORLD, &comm);
    return MPI_File_open(comm, path, MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file) || MPI_File_set_size(file, 0) || MPI_File_close(&file);
}

static int show(const char *path) {
    MPI_File file;
    MPI_Offset size = -1;
    int value;
    if (!MPI_File_open(MPI_COMM_WORLD, path, MPI_MODE_RDONLY, MPI_INFO_NULL, &file)) MPI_File_get_size(file, &size), MPI_File_close(&file);
    if (size <= 0) return rank == 0 && puts(size ? "missing" : "empty") < 0;
    if (nc_open_par(path, NC_NOWRITE, MPI_COMM_WORLD, MPI_INFO_NULL, &id) || nc_get_var_int(id, 0, &value) || nc_close(id)) return 1;
    return rank == 0 && printf("%d\n", value) < 0;
}

static int take(const char *step, const char *path) {
    if (IS("create"))
        return nc_create_par(path, NC_CLOBBER | NC_NETCDF4, MPI_COMM_WORLD, MPI_INFO_NULL, &id) || nc_def_var(id, "v", NC_INT, 0, NULL, &variable);
    if (IS("open")) return nc_open_par(path, NC_WRITE, MPI_COMM_WORLD, MPI_INFO_NULL, &id) || nc_inq_varid(id, "v", &variable);
    if (IS("enddef")) return nc_enddef(id);
    if (IS("redef")) return nc_redef(id);
    if (IS("abort")) return nc_abort(id);
    if (IS("close")) return nc_close(id);
    if (IS("put1") || IS("put2")) return nc_put_var_int(id, variable, &(int){atoi(step + 3)});
    if (IS("refused")) return refuse(path);
    if (IS("empty")) return save_empty(path);
    if (IS("delete")) return rank == 0 && MPI_File_delete(path, MPI_INFO_NULL);
    if (IS("remove")) return rank == 0 && remove(path);
    return IS("handler") ? atexit(tidy_up) : show(path);
}

int main(int count, char **words) {
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int i = 2; i < count; i++) {
        if (take(words[i], words[1])) return fprintf(stderr, "step %d, %s, has failed\n", i - 1, words[i]), 1;
        MPI_Barrier(MPI_COMM_WORLD);
    }
    return MPI_Finalize();
}
