/* saver FILE STEP...   A model whose file has three fields, each with a part for every rank. A step is WORD:VALUE:NUMBER.
 *   whole:V      one open writes all the fields           field:V:F    one open writes field F
 *   ordered:V:F  the same, at the shared pointer          emptied:V:F  the same, in a file that it has emptied
 *   rank:V:R     rank R opens the file by itself, and writes its part of each field through a view with gaps
 *   alone:V:F    rank 0 opens the file by itself, and writes all of field F
 *   delete       rank 0 deletes the file                  show         prints the first byte of each part
 *   crash        all ranks die                            fail:0:R     rank R exits with 1 after MPI_Finalize
 *   look         prints "cold" unless the file system has the file, and is otherwise `show`
 *   quit         all ranks finalize, and leave by _exit(0)
 *   read, stream the last rank is `show` without MPI-IO, by a descriptor or by a stream
 *   plain:N      the same, by another of the C library's ways to open a file
 *   early        as the first step: each rank opens the file without MPI-IO, before MPI_Init
 * SAVER_PART is the size of a part. */
#include <fcntl.h>
#include <libgen.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { FIELDS = 3, SAVING = MPI_MODE_CREATE | MPI_MODE_WRONLY };
static int rank, ranks, part = 4096;
static const char *path;
static char *bytes;

static void check(int code) {
    if (code != MPI_SUCCESS) MPI_Abort(MPI_COMM_WORLD, 3);
}

static void show(void) {
    MPI_File file;
    MPI_Offset size;
    int error = MPI_File_open(MPI_COMM_WORLD, path, MPI_MODE_RDONLY, MPI_INFO_NULL, &file);
    MPI_Error_class(error, &error);
    if (error) {
        if (rank == 0) printf(error == MPI_ERR_NO_SUCH_FILE ? "missing" : "refused");
        return;
    }
    check(MPI_File_get_size(file, &size));
    for (MPI_Offset at = 0; rank == 0 && at < size; at += part) {
        check(MPI_File_read_at(file, at, bytes, 1, MPI_BYTE, MPI_STATUS_IGNORE));
        printf("%d", bytes[0]);
    }
    check(MPI_File_close(&file));
}

int __open_2(const char *, int), __open64_2(const char *, int);
int __openat_2(int, const char *, int), __openat64_2(int, const char *, int);

static int open_by(int way, const char *name) {
    if (!way) return open(name, O_RDONLY);
    const char *last = strrchr(name, '/') ? strrchr(name, '/') + 1 : name;
    int dir = open(dirname(strdup(name)), O_RDONLY);
    switch (way) {
    case 1: return openat(AT_FDCWD, name, O_RDONLY);
    case 2: return openat(dir, last, O_RDONLY);
    case 3: return __open_2(name, O_RDONLY);
    case 4: return __open64_2(name, O_RDONLY);
    case 5: return __openat_2(dir, last, O_RDONLY);
    case 6: return __openat64_2(dir, last, O_RDONLY);
    case 7: return fileno(freopen(name, "r", fopen("/dev/null", "r")));
    default: return fileno(fopen(name, "a+"));
    }
}

static void show_plainly(int is_stream, int way) {
    const char *colon = strchr(path, ':'), *name = colon ? colon + 1 : path;
    FILE *stream = is_stream ? fopen(name, "r") : NULL;
    int descriptor = is_stream ? (stream ? fileno(stream) : -1) : open_by(way, name);
    if (descriptor < 0) return (void)printf("cold");
    ssize_t got;
    while ((got = stream ? (ssize_t)fread(bytes, 1, part, stream) : read(descriptor, bytes, part)) > 0) printf("%d", bytes[0]);
    if (stream ? ferror(stream) : got < 0) printf("refused");
    stream ? fclose(stream) : close(descriptor);
}

static void save_together(const char *word, int first, int end) {
    MPI_File file;
    check(MPI_File_open(MPI_COMM_WORLD, path, SAVING, MPI_INFO_NULL, &file));
    if (!strcmp(word, "emptied")) check(MPI_File_set_size(file, 0));
    for (MPI_Offset field = first; field < end; field++) {
        if (!strcmp(word, "ordered")) {
            check(MPI_File_seek_shared(file, field * ranks * part, MPI_SEEK_SET));
            check(MPI_File_write_ordered(file, bytes, part, MPI_BYTE, MPI_STATUS_IGNORE));
        } else {
            check(MPI_File_write_at_all(file, (field * ranks + rank) * part, bytes, part, MPI_BYTE, MPI_STATUS_IGNORE));
        }
    }
    check(MPI_File_close(&file));
}

static void save_alone(void) {
    MPI_File file;
    MPI_Datatype own, tile;
    MPI_Type_contiguous(part, MPI_BYTE, &own);
    MPI_Type_create_resized(own, 0, (MPI_Aint)ranks * part, &tile);
    MPI_Type_commit(&tile);
    check(MPI_File_open(MPI_COMM_SELF, path, SAVING, MPI_INFO_NULL, &file));
    check(MPI_File_set_view(file, (MPI_Offset)rank * part, MPI_BYTE, tile, "native", MPI_INFO_NULL));
    for (int field = 0; field < FIELDS; field++) check(MPI_File_write(file, bytes, part, MPI_BYTE, MPI_STATUS_IGNORE));
    check(MPI_File_close(&file));
    MPI_Type_free(&tile);
    MPI_Type_free(&own);
}

static void save_field_alone(MPI_Offset field) {
    MPI_File file;
    check(MPI_File_open(MPI_COMM_SELF, path, SAVING, MPI_INFO_NULL, &file));
    for (int of = 0; of < ranks; of++)
        check(MPI_File_write_at(file, (field * ranks + of) * part, bytes, part, MPI_BYTE, MPI_STATUS_IGNORE));
    check(MPI_File_close(&file));
}

int main(int count, char **words) {
    int status = 0;
    if (count > 2 && !strcmp(words[2], "early")) close(open(words[1], O_RDONLY));
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    if (getenv("SAVER_PART")) part = atoi(getenv("SAVER_PART"));
    path = words[1];
    bytes = malloc(part);
    for (int index = 2; index < count; index++) {
        char word[16];
        int value = 0, number = 0;
        sscanf(words[index], "%15[a-z]:%d:%d", word, &value, &number);
        memset(bytes, value, part);
        if (!strcmp(word, "show")) show();
        else if (!strcmp(word, "look")) access(path, F_OK) == 0 ? show() : (void)printf(rank ? "" : "cold");
        else if (!strcmp(word, "read") || !strcmp(word, "stream")) rank == ranks - 1 ? show_plainly(*word == 's', 0) : (void)0;
        else if (!strcmp(word, "plain")) rank == ranks - 1 ? show_plainly(0, value) : (void)0;
        else if (!strcmp(word, "early")) continue;
        else if (!strcmp(word, "quit")) _exit(MPI_Finalize());
        else if (!strcmp(word, "crash")) raise(SIGKILL);
        else if (!strcmp(word, "fail")) status = rank == number;
        else if (!strcmp(word, "whole")) save_together(word, 0, FIELDS);
        else if (!strcmp(word, "rank")) rank == number ? save_alone() : (void)0;
        else if (!strcmp(word, "alone")) rank == 0 ? save_field_alone(number) : (void)0;
        else if (!strcmp(word, "delete")) rank == 0 ? (void)MPI_File_delete(path, MPI_INFO_NULL) : (void)0;
        else save_together(word, number, number + 1);
        fflush(stdout);
        MPI_Barrier(MPI_COMM_WORLD);
    }
    MPI_Finalize();
    return status;
}
