/* Views that are invalid, and how errors are reported. */
#include "rules.h"

/* Two blocks of ints. Only rank 2 has that type, so the others must hear of its mistake. */
static MPI_Datatype blocks(int first_at, int first_length, int second_at) {
    MPI_Datatype type;
    MPI_Type_indexed(2, (int[]){first_length, 1}, (int[]){first_at, second_at}, MPI_INT, &type);
    return rank == 2 ? committed(type) : MPI_INT;
}

static void views(MPI_File file, int overlap_class) {
    MPI_Datatype backwards, squeezed, pair;
    MPI_Offset at;
    MPI_Type_vector(3, 1, -1, MPI_INT, &backwards);
    MPI_Type_create_hindexed_block(1, 1, (MPI_Aint[]){8}, backwards, &backwards);
    OK(view(file, 4, MPI_INT, MPI_INT));
    FAILS(view(file, 0, MPI_INT, committed(backwards)), IO);
    FAILS(view(file, 0, MPI_INT, blocks(-2, 1, 2)), IO);
    FAILS(view(file, 0, MPI_INT, blocks(3, 1, 0)), IO);
    FAILS(view(file, 0, blocks(3, 1, 0), blocks(0, 1, 3)), IO);
    FAILS(view(file, 0, MPI_INT, MPI_SHORT), TYPE);
    FAILS(view(file, 0, MPI_INT, MPI_DATATYPE_NULL), TYPE);
    OK(MPI_File_get_byte_offset(file, 1, &at) || at != 8);
    FAILS(MPI_File_read_at(file, 0, &at, 3, MPI_SHORT, IGNORED), IO);
    CHECK(view(file, 0, MPI_INT, blocks(0, 3, 1)) == overlap_class);

    /* Copies of this type overlap, which matters only to an access that spans two. */
    int found[4];
    MPI_Type_contiguous(2, MPI_INT, &pair);
    MPI_Type_create_resized(pair, 0, 4, &squeezed);
    OK(view(file, 0, MPI_INT, committed(squeezed)));
    OK(MPI_File_read_at(file, 2, found, 2, MPI_INT, IGNORED) || found[0] != 1 || found[1] != 2);
    CHECK(MPI_File_read_at(file, 0, found, 4, MPI_INT, IGNORED) == overlap_class);
    if (!overlap_class) CHECK(memcmp(found, (int[]){0, 1, 1, 2}, sizeof found) == 0);
}

static void the_message_says_why(MPI_File file) {
    char text[MPI_MAX_ERROR_STRING];
    int length, code = view(file, -1, MPI_BYTE, MPI_BYTE);
    FAILS(code, ARG);
    OK(MPI_Error_string(code, text, &length) || length != strlen(text));
    CHECK(rank > 0 || strstr(text, "displacement"));
    OK(MPI_Error_string(MPI_ERR_RANK, text, &length) || strstr(text, "displacement"));
}

static void forgive(MPI_File *file, int *code, ...) {
    *code = MPI_SUCCESS;
}

/* MPICH returns the code as the handler leaves it, and Open MPI as it was. */
static void a_handler_changes_the_code(MPI_File file) {
    MPI_Errhandler handler;
    OK(MPI_File_create_errhandler(forgive, &handler) || MPI_File_set_errhandler(file, handler));
#ifdef MPICH
    OK(MPI_File_seek(file, -1, MPI_SEEK_SET));
#else
    FAILS(MPI_File_seek(file, -1, MPI_SEEK_SET), ARG);
#endif
}

static int calls;

static void count_call(MPI_File *file, int *code, ...) {
    calls++;
}

/* MPI_FILE_NULL has the only reference to its handler, which must outlast opens that fail. */
static void the_default_handler_is_called(void) {
    MPI_File file;
    MPI_Errhandler handler;
    OK(MPI_File_create_errhandler(count_call, &handler));
    OK(MPI_File_set_errhandler(MPI_FILE_NULL, handler) || MPI_Errhandler_free(&handler));
    for (int i = 0; i < 3; i++) FAILS(try_open("missing", MPI_MODE_RDONLY, &file), NO_SUCH_FILE);
    CHECK(calls == 3);
}

int main(int count, char **arguments) {
    begin();
    prefix = arguments[1];
    MPI_File file = open_file("views", NEW);
    OK(MPI_File_write_at_all(file, rank * sizeof rank, &rank, 1, MPI_INT, IGNORED));
    share_writes(file);
    views(file, MPI_ERR_IO);
    OK(MPI_File_close(&file));
    file = open_file("views", MPI_MODE_RDONLY);
    views(file, MPI_SUCCESS);
    the_message_says_why(file);
    a_handler_changes_the_code(file);
    OK(MPI_File_close(&file));
    the_default_handler_is_called();
    return MPI_Finalize();
}
