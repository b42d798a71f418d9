/* pnetcdf_several_opens PATH GATE STEP...   One process has PATH open several times. N is the digit of an open.
 *   make      creates PATH with the cells oooo, and closes it
 *   openN, closeN
 *   putN      writes the cell N in independent mode
 *   pause     makes GATE.ready, and waits for GATE
 *   stallN    closes, and pauses between the closes of PnetCDF's two handles */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pnetcdf.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

#define IS(verb) (strncmp(step, verb, strlen(verb)) == 0)

static const char *path, *gate;
static int files[10], closes_until_pause;

static int pause_at_gate(void) {
    char ready[4200];
    sprintf(ready, "%s.ready", gate);
    fclose(fopen(ready, "w"));
    while (access(gate, F_OK) != 0) usleep(10000);
    return 0;
}

int MPI_File_close(MPI_File *handle) {
    if (--closes_until_pause == 0) pause_at_gate();
    return ((int (*)(MPI_File *))dlsym(RTLD_NEXT, "MPI_File_close"))(handle);
}

static int make(void) {
    int file, axis, variable;
    return ncmpi_create(MPI_COMM_SELF, path, NC_CLOBBER, MPI_INFO_NULL, &file) ?: ncmpi_def_dim(file, "x", 4, &axis)
           ?: ncmpi_def_var(file, "t", NC_CHAR, 1, &axis, &variable) ?: ncmpi_enddef(file)
           ?: ncmpi_put_var_text_all(file, variable, "oooo") ?: ncmpi_close(file);
}

static int take(const char *step, int n) {
    if (IS("make")) return make();
    if (IS("pause")) return pause_at_gate();
    if (IS("open")) return ncmpi_open(MPI_COMM_SELF, path, NC_WRITE, MPI_INFO_NULL, &files[n]);
    if (IS("put")) return ncmpi_begin_indep_data(files[n]) ?: ncmpi_put_var1_text(files[n], 0, &(MPI_Offset){n}, &"ABCD"[n]);
    if (IS("stall")) closes_until_pause = 2;
    return ncmpi_close(files[n]);
}

int main(int count, char **words) {
    MPI_Init(&count, &words);
    path = words[1];
    gate = words[2];
    for (char **step = words + 3; *step; step++)
        dprintf(1, "0 %s %s\n", *step, take(*step, (*step)[strlen(*step) - 1] - '0') ? "failed" : "ok");
    return MPI_Finalize();
}
