/* layers HOW RECORDS PASSES: every rank writes that many interleaved records, "alone", "together"
 * or "zigzag" from both ends with many syncs, and all of them again in each pass. Each word is its own index plus the pass.
 * It then reads another rank's records before the close and after. */
#include "check.h"
#include <stdlib.h>

enum { WORDS = 5876 };
static int size, records;
static long words[WORDS];

static void write_records(MPI_File file, const char *how, int pass) {
    for (long turn = 0; turn < records; turn++) {
        long record = strcmp(how, "zigzag") ? turn : turn % 2 ? records - 1 - turn / 2 : turn / 2;
        long first = (record * size + rank) * WORDS;
        for (int i = 0; i < WORDS; i++) words[i] = first + i + pass;
        OK((strcmp(how, "together") ? MPI_File_write_at : MPI_File_write_at_all)(
            file, first * sizeof *words, words, WORDS, MPI_LONG, MPI_STATUS_IGNORE));
        if (!strcmp(how, "zigzag") && turn % 2) OK(MPI_File_sync(file));
    }
}

static void read_records(MPI_File file, int pass) {
    for (long record = 0; record < records; record++) {
        long first = (record * size + (rank + 1) % size) * WORDS;
        OK(MPI_File_read_at(file, first * sizeof *words, words, WORDS, MPI_LONG, MPI_STATUS_IGNORE));
        for (int i = 0; i < WORDS; i++) CHECK(words[i] == first + i + pass);
    }
}

int main(int count, char **arguments) {
    MPI_File file;
    begin();
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    CHECK(count == 4);
    records = atoi(arguments[2]);
    int passes = atoi(arguments[3]), mode = MPI_MODE_CREATE | MPI_MODE_RDWR;
    for (int pass = passes - 1; pass >= 0; pass--) {
        OK(MPI_File_open(MPI_COMM_WORLD, "sheaf:layers", mode, MPI_INFO_NULL, &file));
        write_records(file, arguments[1], pass);
        MPI_Barrier(MPI_COMM_WORLD);
        read_records(file, pass);
        OK(MPI_File_close(&file));
    }
    OK(MPI_File_open(MPI_COMM_WORLD, "sheaf:layers", MPI_MODE_RDONLY, MPI_INFO_NULL, &file));
    read_records(file, 0);
    OK(MPI_File_close(&file));
    return MPI_Finalize();
}
