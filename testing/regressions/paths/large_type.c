/* Writes "sheaf:f" with a datatype of many blocks, when there is too little memory left to list them. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <unistd.h>

int main(int count, char **words) {
    enum { BLOCKS = 1 << 22, SPARE = 8 << 20 };
    MPI_File file;
    MPI_Datatype type;
    struct rlimit usual;
    long pages;
    int class;
    MPI_Init(&count, &words);
    int *places = malloc(BLOCKS * sizeof *places);
    char *bytes = calloc(BLOCKS, 2);
    for (int i = 0; i < BLOCKS; i++) places[i] = 2 * i;
    MPI_Type_create_indexed_block(BLOCKS, 1, places, MPI_BYTE, &type);
    MPI_Type_commit(&type);
    if (MPI_File_open(MPI_COMM_SELF, "sheaf:f", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file)) return 1;
    if (fscanf(fopen("/proc/self/statm", "r"), "%ld", &pages) != 1) return 1;
    getrlimit(RLIMIT_AS, &usual);
    dprintf(1, "0 open ok\n");
    setrlimit(RLIMIT_AS, &(struct rlimit){pages * getpagesize() + SPARE, usual.rlim_max});
    MPI_Error_class(MPI_File_write_at(file, 0, bytes, 1, type, MPI_STATUS_IGNORE), &class);
    setrlimit(RLIMIT_AS, &usual);
    dprintf(1, "0 write %s\n", class == MPI_ERR_NO_MEM ? "NO_MEM" : class ? "ERR" : "ok");
    MPI_File_close(&file);
    return MPI_Finalize();
}
