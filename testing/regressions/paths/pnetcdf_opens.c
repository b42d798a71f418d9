/* pnetcdf_steps PATH GATE STEP...   A step is [RANK/]VERBn, and n is the digit of an open.
 *   make   worldn, selfn (open for writing)   readn (all ranks, read only)   indepn   putn   closen   barrier   pause
 *   collectiven (ends independent mode)   filln (a collective write of x to every cell) */
#include <pnetcdf.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
#define IS(verb) (strncmp(step, verb, strlen(verb)) == 0)
static const char *path, *gate;
static int files[10], rank;
static int take(const char *step, int n) {
    int file, axis, variable;
    char ready[4200];
    if (IS("make"))
        return ncmpi_create(MPI_COMM_WORLD, path, NC_CLOBBER, MPI_INFO_NULL, &file) ?: ncmpi_def_dim(file, "x", 8, &axis)
               ?: ncmpi_def_var(file, "t", NC_CHAR, 1, &axis, &variable) ?: ncmpi_enddef(file)
               ?: ncmpi_put_var_text_all(file, variable, "oooooooo") ?: ncmpi_close(file);
    if (IS("barrier")) return MPI_Barrier(MPI_COMM_WORLD);
    if (IS("pause")) {
        sprintf(ready, "%s.ready", gate);
        fclose(fopen(ready, "w"));
        while (access(gate, F_OK) != 0) usleep(10000);
        return 0;
    }
    if (IS("world")) return ncmpi_open(MPI_COMM_WORLD, path, NC_WRITE, MPI_INFO_NULL, &files[n]);
    if (IS("read")) return ncmpi_open(MPI_COMM_WORLD, path, NC_NOWRITE, MPI_INFO_NULL, &files[n]);
    if (IS("self")) return ncmpi_open(MPI_COMM_SELF, path, NC_WRITE, MPI_INFO_NULL, &files[n]);
    if (IS("indep")) return ncmpi_begin_indep_data(files[n]);
    if (IS("collective")) return ncmpi_end_indep_data(files[n]);
    if (IS("fill")) return ncmpi_put_var_text_all(files[n], 0, "xxxxxxxx");
    if (IS("put")) return ncmpi_put_var1_text(files[n], 0, &(MPI_Offset){2 * n + rank}, &"ABCDEFGH"[2 * n + rank]);
    if (IS("show")) {
        char cells[9] = "";
        int code = ncmpi_open(MPI_COMM_WORLD, path, NC_NOWRITE, MPI_INFO_NULL, &file) ?: ncmpi_get_var_text_all(file, 0, cells) ?: ncmpi_close(file);
        return dprintf(1, "%d cells %s\n", rank, cells), code;
    }
    return ncmpi_close(files[n]);
}
int main(int count, char **words) {
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    path = words[1];
    gate = words[2];
    for (char **word = words + 3; *word; word++) {
        char *step = *word;
        if (step[1] == '/' && *step - '0' != rank) continue;
        step += step[1] == '/' ? 2 : 0;
        dprintf(1, "%d %s %s\n", rank, step, take(step, step[strlen(step) - 1] - '0') ? "failed" : "ok");
    }
    return MPI_Finalize();
}
