/* Saves a file twice as it should be, and then twice with nothing left for malloc. Its limit on memory is set before MPI starts. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>

static char field[1600000];

static int save(MPI_File file, char letter) {
    memset(field, letter, sizeof field);
    int code = MPI_File_write_at_all(file, 0, field, sizeof field, MPI_BYTE, MPI_STATUS_IGNORE);
    return code ?: MPI_File_sync(file);
}

static void fill_the_heap(void) {
    for (size_t size = 1 << 20; size > 0; size -= size > 2048 ? size / 2 : 8) {
        void *volatile block;
        do block = malloc(size);
        while (block);
    }
}

int main(int argc, char **argv) {
    struct rlimit before;
    getrlimit(RLIMIT_DATA, &before);
    setrlimit(RLIMIT_DATA, &(struct rlimit){1 << 30, before.rlim_max});
    MPI_Init(&argc, &argv);
    MPI_File file;
    if (MPI_File_open(MPI_COMM_WORLD, argv[1], MPI_MODE_RDWR | MPI_MODE_CREATE, MPI_INFO_NULL, &file)) return 2;
    if (save(file, 'a') || save(file, 'b')) return 2;
    puts("filling");
    fflush(stdout);
    fill_the_heap();
    int first = save(file, 'c'), second = save(file, 'd');
    setrlimit(RLIMIT_DATA, &before);
    printf("ended %d %d\n", first, second);
    MPI_File_close(&file);
    return MPI_Finalize();
}
