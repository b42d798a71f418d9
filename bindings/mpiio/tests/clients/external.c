/* external32. test_rules.py checks the bytes of the file "portable". */
#include "rules.h"

#include <complex.h>
#include <math.h>
#include <stddef.h>
#include <wchar.h>

struct record {
    long big;
    long double third;
    double complex point;
    struct { short value; int index; } pair;
    wchar_t letter;
    char last;
};
enum { RECORD_SIZE = 4 + 16 + 16 + 6 + 2 + 1, LONGS = 100003 };

static MPI_Aint extent_in(MPI_File file, MPI_Datatype type) {
    MPI_Aint extent;
    OK(MPI_File_get_type_extent(file, type, &extent));
    return extent;
}

static int external_view(MPI_File file, MPI_Offset at, MPI_Datatype unit, MPI_Datatype tile) {
    return MPI_File_set_view(file, at, unit, tile, "external32", MPI_INFO_NULL);
}

static void records(MPI_File file) {
    MPI_Datatype type, unit;
    MPI_Status status;
    MPI_Offset at;
    char name[MPI_MAX_DATAREP_STRING];
#define AT(field) offsetof(struct record, field)
    MPI_Type_create_struct(6, (int[]){1, 1, 1, 1, 1, 1},
                           (MPI_Aint[]){AT(big), AT(third), AT(point), AT(pair), AT(letter), AT(last)},
                           (MPI_Datatype[]){MPI_LONG, MPI_LONG_DOUBLE, MPI_C_DOUBLE_COMPLEX,
                                            MPI_SHORT_INT, MPI_WCHAR, MPI_CHAR},
                           &type);
    type = committed(type);
    struct record mine = {-rank - 1, 1.0L / 3, 1.5 - 2 * I, {-2, rank}, 0x20ac, 'x'}, found[2] = {0};
    OK(external_view(file, 0, MPI_BYTE, MPI_BYTE));
    OK(MPI_File_write_ordered(file, &mine, 1, type, &status) || count_of(&status, type) != 1);
    OK(MPI_File_read_at_all(file, rank * RECORD_SIZE, found, 2, type, &status));
    CHECK(count_of(&status, type) == (rank == RANKS - 1 ? 1 : 2));
    CHECK(found->big == mine.big && found->third == mine.third && found->point == mine.point);
    CHECK(found->pair.value == -2 && found->pair.index == rank && found->letter == mine.letter);
    OK(MPI_File_get_view(file, &at, &unit, &unit, name) || strcmp(name, "external32"));
}

/* Strides that count elements shrink with them. Those that count bytes do not. */
static void extents(MPI_File file) {
    MPI_Datatype vector, in_bytes, resized, mixed;
    MPI_Type_vector(2, 1, 3, MPI_LONG, &vector);
    MPI_Type_create_hvector(2, 1, 24, MPI_LONG, &in_bytes);
    MPI_Type_create_resized(MPI_LONG, 0, 10, &resized);
    MPI_Type_create_struct(2, (int[]){2, 1}, (MPI_Aint[]){0, 40}, (MPI_Datatype[]){resized, MPI_INT}, &mixed);
    CHECK(extent_in(file, MPI_LONG) == 4 && extent_in(file, committed(vector)) == 16);
    CHECK(extent_in(file, committed(in_bytes)) == 28 && extent_in(file, committed(mixed)) == 20);
}

/* The ranks' numbers alternate, and are not aligned with anything that Sheaf copies. */
static void many_longs(MPI_File file) {
    static long mine[LONGS], found[LONGS];
    MPI_Datatype column;
    MPI_Request request;
    MPI_Status status;
    MPI_Type_create_subarray(1, (int[]){RANKS}, (int[]){1}, &rank, MPI_ORDER_C, MPI_LONG, &column);
    OK(external_view(file, RANKS * RECORD_SIZE + 1, MPI_LONG, committed(column)));
    for (int i = 0; i < LONGS; i++) mine[i] = RANKS * i + rank - 1000;
    OK(MPI_File_iwrite_all(file, mine, LONGS, MPI_LONG, &request) || MPI_Wait(&request, &status));
    CHECK(count_of(&status, MPI_LONG) == LONGS && mine[0] == rank - 1000);
    share_writes(file);
    OK(external_view(file, RANKS * RECORD_SIZE + 1, MPI_LONG, MPI_LONG));
    OK(MPI_File_read_at(file, rank * LONGS, found, LONGS, MPI_LONG, IGNORED));
    for (int i = 0; i < LONGS; i++) CHECK(found[i] == rank * LONGS + i - 1000);
}

static void unusual_values(void) {
    MPI_File file = open_file("unusual", NEW | MPI_MODE_DELETE_ON_CLOSE);
    long double mine[] = {-0.0L, -INFINITY, 0x1p-16440L, 0x1.fffffffffffffffep+16383L, NAN}, found[5];
    unsigned long large = 0xfffffffe, other = -1;
    OK(external_view(file, 100 * rank, MPI_BYTE, MPI_BYTE));
    OK(MPI_File_write(file, mine, 5, MPI_LONG_DOUBLE, IGNORED));
    OK(MPI_File_write(file, &large, 1, MPI_UNSIGNED_LONG, IGNORED));
    OK(MPI_File_seek(file, 0, MPI_SEEK_SET) || MPI_File_read(file, found, 5, MPI_LONG_DOUBLE, IGNORED));
    OK(MPI_File_read(file, &other, 1, MPI_UNSIGNED_LONG, IGNORED) || other != large);
    for (int i = 0; i < 4; i++) CHECK(found[i] == mine[i]);
    CHECK(signbit(found[0]) && isnan(found[4]));
    OK(MPI_File_close(&file));
}

int main(int count, char **arguments) {
    begin();
    prefix = arguments[1];
    MPI_File file = open_file("portable", NEW);
    CHECK(extent_in(file, MPI_LONG) == sizeof(long));
    records(file);
    extents(file);
    many_longs(file);
    OK(MPI_File_close(&file));
    unusual_values();
    return MPI_Finalize();
}
