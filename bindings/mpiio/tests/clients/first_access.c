/* Under SHEAF_PATHS the first access to a file that exists makes the layer copy it. A call that the
 * layer overlooked would read zeros, or change the previous version. So each kind gets its turn. */
#include "check.h"
#include <glob.h>
#include <unistd.h>

#define WORLD MPI_COMM_WORLD
#define IGNORED MPI_STATUS_IGNORE
static MPI_File file;
static MPI_Request request;
static char letter;

/* Each moves one letter, at the rank's own place. */
#define FORMS(verb, way)                                                                           \
    switch (way) {                                                                                 \
    case 0: return MPI_File_##verb(file, &letter, 1, MPI_CHAR, IGNORED);                           \
    case 1: return MPI_File_##verb##_all(file, &letter, 1, MPI_CHAR, IGNORED);                     \
    case 2: return MPI_File_##verb##_at(file, rank, &letter, 1, MPI_CHAR, IGNORED);                \
    case 3: return MPI_File_##verb##_at_all(file, rank, &letter, 1, MPI_CHAR, IGNORED);            \
    case 4: return MPI_File_i##verb(file, &letter, 1, MPI_CHAR, &request);                         \
    case 5: return MPI_File_i##verb##_all(file, &letter, 1, MPI_CHAR, &request);                   \
    case 6: return MPI_File_i##verb##_at(file, rank, &letter, 1, MPI_CHAR, &request);              \
    case 7: return MPI_File_i##verb##_at_all(file, rank, &letter, 1, MPI_CHAR, &request);          \
    case 8: return MPI_File_##verb##_shared(file, &letter, 1, MPI_CHAR, IGNORED);                  \
    case 9: return MPI_File_i##verb##_shared(file, &letter, 1, MPI_CHAR, &request);                \
    case 10: return MPI_File_##verb##_ordered(file, &letter, 1, MPI_CHAR, IGNORED);                \
    case 11:                                                                                       \
        return MPI_File_##verb##_all_begin(file, &letter, 1, MPI_CHAR) ||                          \
               MPI_File_##verb##_all_end(file, &letter, IGNORED);                                  \
    case 12:                                                                                       \
        return MPI_File_##verb##_at_all_begin(file, rank, &letter, 1, MPI_CHAR) ||                 \
               MPI_File_##verb##_at_all_end(file, &letter, IGNORED);                               \
    default:                                                                                       \
        return MPI_File_##verb##_ordered_begin(file, &letter, 1, MPI_CHAR) ||                      \
               MPI_File_##verb##_ordered_end(file, &letter, IGNORED);                              \
    }
enum { WAYS = 14 };

static int reads(int way) { FORMS(read, way) }
static int writes(int way) { FORMS(write, way) }

static void expect(const char *path, const char *text, int length) {
    char found[32];
    MPI_Barrier(WORLD);
    FILE *plain = fopen(path, "r");
    CHECK(plain && fread(found, 1, sizeof found, plain) == length && !memcmp(found, text, length));
    fclose(plain);
    MPI_Barrier(WORLD);
}

static void reopen(int has_twin) {
    if (rank == 0) {
        unlink("first"), unlink("twin");
        FILE *plain = fopen("first", "w");
        CHECK(plain && fputs("ooooooo", plain) >= 0 && !fclose(plain));
        if (has_twin) OK(link("first", "twin"));
    }
    MPI_Barrier(WORLD);
    OK(MPI_File_open(WORLD, "first", MPI_MODE_RDWR, MPI_INFO_NULL, &file));
    OK(MPI_File_seek(file, rank, MPI_SEEK_SET));
    request = MPI_REQUEST_NULL;
}

static void close_and_expect(const char *text, int length) {
    OK(MPI_Wait(&request, IGNORED));
    MPI_Barrier(WORLD);
    glob_t copies;
    int has_copy = glob("sheaf-incomplete/first.*.previous", 0, NULL, &copies) == 0;
    CHECK(!has_copy || access("twin", F_OK) == 0);
    expect(has_copy ? copies.gl_pathv[0] : "first", "ooooooo", 7);
    globfree(&copies);
    OK(MPI_File_close(&file));
    expect("first", text, length);
}

int main(void) {
    begin();
    /* A file with a second name keeps its inode. */
    for (int has_twin = 0; has_twin < 2; has_twin++) {
        for (int way = 0; way < WAYS; way++) {
            reopen(has_twin);
            letter = '?';
            OK(reads(way));
            close_and_expect("ooooooo", 7);
            CHECK(letter == 'o');
            reopen(has_twin);
            letter = 'n';
            OK(writes(way));
            close_and_expect("nnnnooo", 7);
        }
        for (int size = 0; size < 12; size += 5) {
            reopen(has_twin);
            OK(MPI_File_set_size(file, size));
            close_and_expect("ooooooo\0\0\0", size);
        }
#ifndef OPEN_MPI
        /* In OMPIO's, a rank can skip a broadcast, and then takes it for the program's next one. */
        reopen(has_twin);
        OK(MPI_File_preallocate(file, 9));
        close_and_expect("ooooooo\0\0", 9);
#endif
    }
    return MPI_Finalize();
}
