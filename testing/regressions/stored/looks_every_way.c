/* looks_every_way DIR NAME WAY   Rank 0 prints the size that one way to look has found, or "missing". A way that opens the file adds
 * its first byte, or "refused". */
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static void show(int descriptor) {
    struct stat status;
    char first[2] = "";
    if (descriptor < 0 || fstat(descriptor, &status) != 0) puts("missing");
    else printf("%ld %s\n", (long)status.st_size, read(descriptor, first, 1) < 0 ? "refused" : first);
}

static int of(FILE *stream) {
    return stream ? fileno(stream) : -1;
}

static void look(int dir, const char *path, const char *name, const char *way) {
    struct stat status;
    struct statx extended;
#define IS(word) (strcmp(way, word) == 0)
#define SIZE(result, size) ((result) == 0 ? printf("%ld\n", (long)(size)) : puts("missing"))
    if (IS("stat")) SIZE(stat(path, &status), status.st_size);
    if (IS("lstat")) SIZE(lstat(path, &status), status.st_size);
    if (IS("fstatat")) SIZE(fstatat(dir, name, &status, 0), status.st_size);
    if (IS("statx")) SIZE(statx(dir, name, 0, STATX_SIZE, &extended), extended.stx_size);
    if (IS("euidaccess")) SIZE(euidaccess(path, R_OK) || stat(path, &status), status.st_size);
    if (IS("faccessat")) SIZE(faccessat(dir, name, R_OK, 0) || stat(path, &status), status.st_size);
    if (IS("openat")) show(openat(dir, name, O_RDONLY));
    if (IS("open-to-update")) show(open(path, O_RDWR));
    if (IS("open-to-create")) show(open(path, O_RDWR | O_CREAT, 0644));
    if (IS("open-to-restream")) show(of(freopen(path, "r", stdin)));
    if (IS("open-to-stream")) show(of(fopen(path, "r+")));
    if (IS("open-to-append")) show(of(fopen(path, "a+")));
}

int main(int count, char **words) {
    char path[4096];
    MPI_Init(&count, &words);
    int rank;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    snprintf(path, sizeof path, "%s/%s", words[1], words[2]);
    if (rank == 0) look(open(words[1], O_RDONLY | O_DIRECTORY), path, words[2], words[3]);
    return MPI_Finalize();
}
