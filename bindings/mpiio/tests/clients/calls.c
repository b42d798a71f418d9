/* Modes, sizes, pointers, hints, errors, and what one rank sees of another's writes. */
#include "check.h"

#define FAILS(call, class) CHECK((call) == MPI_ERR_##class)
enum { NEW = MPI_MODE_CREATE | MPI_MODE_RDWR };

static int try_open(MPI_Comm comm, const char *path, int mode, MPI_File *file) {
    return MPI_File_open(comm, path, mode, MPI_INFO_NULL, file);
}

static MPI_File open_file(const char *path, int mode) {
    MPI_File file;
    OK(try_open(MPI_COMM_WORLD, path, mode, &file));
    return file;
}

static int put(MPI_File file, MPI_Offset offset, const char *text) {
    return MPI_File_write_at(file, offset, text, strlen(text), MPI_CHAR, MPI_STATUS_IGNORE);
}

static int put_all(MPI_File file, MPI_Offset offset, const char *text) {
    return MPI_File_write_at_all(file, offset, text, strlen(text), MPI_CHAR, MPI_STATUS_IGNORE);
}

/* Whether that is the whole file, with a dot for each zero. */
static int holds(MPI_File file, const char *text) {
    char found[64] = {0};
    int count;
    MPI_Status status;
    MPI_Offset size;
    OK(MPI_File_get_size(file, &size));
    OK(MPI_File_read_at(file, 0, found, sizeof found - 1, MPI_CHAR, &status));
    MPI_Get_count(&status, MPI_CHAR, &count);
    for (int i = 0; i < count; i++) found[i] = found[i] ? found[i] : '.';
    return count == size && strcmp(found, text) == 0;
}

static void sizes_and_reopening(void) {
    MPI_File file = open_file("sheaf:sizes", NEW | MPI_MODE_EXCL);
    OK(MPI_File_close(&file));
    CHECK(file == MPI_FILE_NULL);
    FAILS(try_open(MPI_COMM_WORLD, "sheaf:sizes", NEW | MPI_MODE_EXCL, &file), FILE_EXISTS);

    file = open_file("sheaf:sizes", MPI_MODE_RDWR);
    if (rank == 0) OK(put(file, 0, "abcdefgh") || put(file, 2, "XY") || !holds(file, "abXYefgh"));
    OK(MPI_File_set_size(file, 5) || MPI_File_preallocate(file, 7) ||
       MPI_File_preallocate(file, 1));
    CHECK(holds(file, "abXYe.."));
    MPI_File reader = open_file("sheaf:sizes", MPI_MODE_RDONLY);
    OK(MPI_File_close(&file));

    file = open_file("sheaf:sizes", MPI_MODE_WRONLY | MPI_MODE_APPEND);
    if (rank == 3) OK(MPI_File_write(file, "!", 1, MPI_CHAR, MPI_STATUS_IGNORE));
    FAILS(MPI_File_read(file, (char[1]){0}, 1, MPI_CHAR, MPI_STATUS_IGNORE), ACCESS);
    OK(MPI_File_close(&file));
    CHECK(holds(reader, ""));
    FAILS(put(reader, 0, "x"), READ_ONLY);
    OK(MPI_File_close(&reader));

    /* Nothing is written, so this makes no checkpoint. */
    file = open_file("sheaf:sizes", MPI_MODE_RDWR);
    CHECK(holds(file, "abXYe..!"));
    OK(MPI_File_close(&file));
}

static void pointers_and_hints(void) {
    MPI_File file = open_file("sheaf:sizes", MPI_MODE_RDONLY);
    MPI_Datatype tile, elementary;
    MPI_Offset offset;
    char text[MPI_MAX_DATAREP_STRING];
    int is_given;
    MPI_Info info;
    MPI_Info_create(&info);
    MPI_Info_set(info, "sheaf_buffer_size", "4096");
    MPI_Type_create_resized(MPI_SHORT, 0, 4, &tile);
    MPI_Type_commit(&tile);
    OK(MPI_File_set_view(file, 2, MPI_SHORT, tile, "native", info));
    MPI_Type_free(&tile);
    OK(MPI_File_get_view(file, &offset, &elementary, &tile, text) || MPI_Type_free(&tile));
    CHECK(offset == 2 && elementary == MPI_SHORT && strcmp(text, "native") == 0);
    OK(MPI_File_get_info(file, &info) ||
       MPI_Info_get(info, "sheaf_buffer_size", 8, text, &is_given));
    CHECK(is_given && strcmp(text, "4096") == 0);

    OK(MPI_File_read_all(file, text, 1, MPI_SHORT, MPI_STATUS_IGNORE) || memcmp(text, "XY", 2));
    OK(MPI_File_get_position(file, &offset) || offset != 1);
    OK(MPI_File_seek(file, 0, MPI_SEEK_END) || MPI_File_seek(file, -1, MPI_SEEK_CUR));
    OK(MPI_File_get_position(file, &offset) || MPI_File_get_byte_offset(file, offset, &offset));
    CHECK(offset == 6);
    FAILS(MPI_File_seek(file, -1, MPI_SEEK_SET), ARG);
    OK(MPI_File_close(&file));
}

static void overlaps_and_order(void) {
    MPI_File file = open_file("sheaf:overlaps", NEW), alone;
    OK(put_all(file, 0, "same"));
    OK(put_all(file, 4 + 2 * rank, (const char *[]){"abc", "cde", "efg", "ghi"}[rank]));
    CHECK(holds(file, "sameabcdefghi"));
    /* As in HDF5, only a barrier is between the writes of one byte by several ranks. */
    for (int turn = RANKS - 1; turn >= 0; turn--) {
        MPI_Barrier(MPI_COMM_WORLD);
        if (rank == turn) OK(put(file, 0, (const char *[]){"0", "11", "222", "3333"}[rank]));
    }
    MPI_Barrier(MPI_COMM_WORLD);
    CHECK(holds(file, "0123abcdefghi"));
    MPI_Barrier(MPI_COMM_WORLD);
    /* As in PnetCDF, each rank has a second handle of its own. */
    OK(try_open(MPI_COMM_SELF, "sheaf:overlaps", NEW, &alone));
    OK(put(alone, 4 + rank, "-") || MPI_File_close(&alone) || MPI_File_close(&file));
    file = open_file("sheaf:overlaps", MPI_MODE_RDONLY);
    CHECK(holds(file, "0123----efghi"));
    OK(MPI_File_close(&file));
}

static void communicators(void) {
    MPI_Comm half;
    MPI_File file;
    MPI_Comm_split(MPI_COMM_WORLD, rank % 2, -rank, &half);
    OK(try_open(half, rank % 2 ? "sheaf:odd" : "sheaf:even", NEW, &file));
    MPI_Comm_free(&half);
    OK(put_all(file, rank / 2, (char[]){'0' + rank, 0}) || MPI_File_close(&file));

    file = open_file("passed-on", NEW);
    OK(put_all(file, rank, (char[]){'0' + rank, 0}) || MPI_File_close(&file));
}

static int handled;

static void handle(MPI_File *file, int *class, ...) {
    handled = *class;
}

static void errors_and_deleting(void) {
    MPI_File file;
    MPI_Errhandler handler;
    FAILS(try_open(MPI_COMM_WORLD, "sheaf:missing", MPI_MODE_RDWR, &file), NO_SUCH_FILE);
    FAILS(try_open(MPI_COMM_WORLD, "sheaf:../drafts/1", NEW, &file), BAD_FILE);
    FAILS(try_open(MPI_COMM_WORLD, rank ? "sheaf:a" : "sheaf:b", NEW, &file), ARG);
    FAILS(try_open(MPI_COMM_WORLD, "sheaf:a", MPI_MODE_RDONLY | MPI_MODE_CREATE, &file), AMODE);

    file = open_file("sheaf:fleeting", NEW | MPI_MODE_DELETE_ON_CLOSE);
    FAILS(put_all(file, rank == 2 ? -1 : rank, "x"), ARG);
    FAILS(put(file, (MPI_Offset)1 << 60, "x"), ARG);
    FAILS(MPI_File_set_size(file, rank), ARG);
    FAILS(MPI_File_set_view(file, 0, MPI_INT, MPI_INT, "of-my-own", MPI_INFO_NULL),
          UNSUPPORTED_DATAREP);
    MPI_File_create_errhandler(handle, &handler);
    OK(MPI_File_set_errhandler(file, handler));
    FAILS(MPI_File_set_atomicity(file, rank % 2), ARG);
    FAILS(handled, ARG);
    CHECK(holds(file, ""));
    OK(MPI_File_close(&file));

    file = open_file("sheaf:deleted", NEW);
    OK(MPI_File_close(&file));
    if (rank != 0) return;
    OK(MPI_File_delete("sheaf:deleted", MPI_INFO_NULL));
    FAILS(MPI_File_delete("sheaf:deleted", MPI_INFO_NULL), NO_SUCH_FILE);
}

int main(void) {
    begin();
    sizes_and_reopening();
    pointers_and_hints();
    overlaps_and_order();
    communicators();
    errors_and_deleting();
    return MPI_Finalize();
}
