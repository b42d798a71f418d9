/* Replaces the file rst, of 4 MiB, and then writes the file log in the way and of the size that its arguments say. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

static char bytes[8 << 20];

int main(int count, char **words) {
    MPI_Init(&count, &words);
    size_t size = atol(words[2]);
    memset(bytes, 'a', sizeof bytes);
    MPI_File file;
    if (MPI_File_open(MPI_COMM_WORLD, "rst", MPI_MODE_WRONLY, MPI_INFO_NULL, &file) ||
        MPI_File_write_at(file, 0, bytes, 4 << 20, MPI_BYTE, MPI_STATUS_IGNORE) || MPI_File_close(&file))
        return 2;
    puts("0 close ok");
    fflush(stdout);

    FILE *log = fopen("log", "w+");
    if (!strcmp(words[1], "fwrite")) fwrite(bytes, 1, size, log);
    if (!strcmp(words[1], "fprintf")) fprintf(log, "%.*s", (int)size, bytes);
    if (!strcmp(words[1], "fwrite_unlocked")) fwrite_unlocked(bytes, 1, size, log);
    if (!strcmp(words[1], "putc"))
        for (size_t i = 0; i < size; i++) putc('a', log);
    if (!strcmp(words[1], "mmap") && ftruncate(fileno(log), size) == 0)
        memcpy(mmap(NULL, size, PROT_WRITE, MAP_SHARED, fileno(log), 0), bytes, size);
    fclose(log);
    return MPI_Finalize();
}
