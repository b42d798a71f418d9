/* Saves or checks the files of a golden store: `files save`, `files gather`, `files check` or `files continue`.
 *
 * The stores in this folder were made with this program, so what it saves must never change.
 * It uses only what the oldest of their versions offers. */
#include <inttypes.h>
#include <sheaf.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { PIECE = 4000, PIECES = 700, ROWS = 60, COLUMNS = 50 };
static const uint64_t SPARSE_SIZE = 1ull << 40;

static sheaf_job *job;

static void require(int holds, const char *what) {
    if (holds) return;
    fprintf(stderr, "%s: %s\n", what, sheaf_last_error());
    exit(1);
}

/* Mostly one value, so that a store compresses well. Every 512th word is its own offset. */
static uint64_t word_at(uint64_t offset, uint64_t number) {
    return offset % 4096 == 0 ? offset + number : number * 0x0101010101010101;
}

/* Checkpoints 1 and 2 are whole. Each later one, N, has every Nth of the first 100 pieces and inherits the rest. */
static int is_written_by(uint64_t number, uint64_t piece) { return number <= 2 || (piece < 100 && piece % number == 0); }

static uint64_t last_writer(uint64_t number, uint64_t piece) {
    while (!is_written_by(number, piece)) number--;
    return number;
}

static sheaf_piece pieces[PIECES];
static uint64_t words[PIECES][PIECE / 8];

/* The pieces are dealt to the ranks in turn, and lie `spacing` bytes apart. */
static void save_pieces(const char *file, uint64_t number, uint64_t spacing) {
    size_t count = 0;
    for (uint64_t piece = sheaf_rank(job); piece < PIECES; piece += sheaf_size(job)) {
        if (!is_written_by(number, piece)) continue;
        for (int i = 0; i < PIECE / 8; i++) words[count][i] = word_at(piece * PIECE + 8 * i, number);
        pieces[count++] = (sheaf_piece){piece * spacing, PIECE};
    }
    require(sheaf_write_all(job, file, number, PIECES * spacing, pieces, count, words) == SHEAF_OK, file);
}

static void check_pieces(const char *file, uint64_t asked, uint64_t number, uint64_t spacing) {
    size_t count = 0;
    for (uint64_t piece = sheaf_rank(job); piece < PIECES; piece += sheaf_size(job)) {
        pieces[count++] = (sheaf_piece){piece * spacing, PIECE};
    }
    require(sheaf_read_all(job, file, &asked, pieces, count, words) == SHEAF_OK, file);
    require(asked == number, "the newest checkpoint is another");
    for (size_t held = 0; held < count; held++) {
        uint64_t piece = pieces[held].offset / spacing;
        for (int i = 0; i < PIECE / 8; i++) {
            require(words[held][i] == word_at(piece * PIECE + 8 * i, last_writer(number, piece)), "a byte is wrong");
        }
    }
}

static double cells[ROWS][COLUMNS];
static uint64_t step;

static void describe(sheaf_array arrays[2]) {
    uint64_t first = ROWS * sheaf_rank(job) / sheaf_size(job);
    uint64_t rows = ROWS * (sheaf_rank(job) + 1) / sheaf_size(job) - first;
    arrays[0] = (sheaf_array){.name = "t", .data = cells, .type = SHEAF_FLOAT64, .axes = 2,
                              .shape = {ROWS, COLUMNS}, .start = {first, 0}, .count = {rows, COLUMNS}};
    arrays[1] = (sheaf_array){.name = "step", .data = &step, .type = SHEAF_UINT64};
}

static void save_arrays(uint64_t number) {
    sheaf_array arrays[2];
    describe(arrays);
    step = number;
    for (uint64_t row = 0; row < arrays[0].count[0]; row++) {
        for (int x = 0; x < COLUMNS; x++) cells[row][x] = (arrays[0].start[0] + row) * COLUMNS + x + number;
    }
    const sheaf_dimensions dimensions = {"t", {"y", "x"}};
    const sheaf_attribute units = {.array = "t", .name = "units", .type = SHEAF_TEXT, .value = "K"};
    const sheaf_metadata metadata = {&dimensions, 1, &units, 1};
    require(sheaf_save_with(job, "model", number, arrays, 2, &metadata) == SHEAF_OK, "model");
}

static void check_arrays(uint64_t number) {
    sheaf_array arrays[2];
    describe(arrays);
    uint64_t newest = 0;
    require(sheaf_load(job, "model", &newest, arrays, 2) == SHEAF_OK, "model");
    require(newest == number && step == number, "the model's step is another");
    for (uint64_t row = 0; row < arrays[0].count[0]; row++) {
        for (int x = 0; x < COLUMNS; x++) {
            require(cells[row][x] == (arrays[0].start[0] + row) * COLUMNS + x + number, "a cell is wrong");
        }
    }
    char text[8];
    size_t room = sizeof text;
    require(!sheaf_get_attribute(job, "t", "units", SHEAF_TEXT, text, &room) && !strcmp(text, "K"), "units");
    require(!sheaf_get_dimension(job, "t", 1, text, &room) && !strcmp(text, "x"), "dimension");
}

int main(int argc, char **argv) {
    require(argc == 2, "usage: files save|gather|check|continue");
    require(sheaf_join(&job) == SHEAF_OK, "join");
    const char *format = getenv("SHEAF_FORMAT");
    /* An archive of a flat file of that size would take too long to make. */
    int has_sparse_file = !format || strcmp(format, "flat") != 0;
    if (!strcmp(argv[1], "save")) {
        for (uint64_t number = 1; number <= 3; number++) save_pieces("run 1/layers", number, PIECE);
        if (has_sparse_file) save_pieces("sparse", 1, SPARSE_SIZE / PIECES);
        for (uint64_t number = 10; number <= 30; number += 10) save_arrays(number);
        save_pieces("removed", 100, PIECE);
    } else if (!strcmp(argv[1], "gather")) {
        for (uint64_t number = 2; number <= 3; number++) save_pieces("gathered", number, PIECE);
    } else if (!strcmp(argv[1], "check")) {
        check_pieces("gathered", 0, 3, PIECE);
        check_pieces("run 1/layers", 0, 3, PIECE);
        check_pieces("run 1/layers", 2, 2, PIECE);
        if (has_sparse_file) check_pieces("sparse", 0, 1, SPARSE_SIZE / PIECES);
        /* `make` has gone back to this one, and has removed the last file. */
        check_arrays(20);
        uint64_t expired = 1;
        require(sheaf_read_all(job, "run 1/layers", &expired, NULL, 0, NULL) == SHEAF_EXPIRED, "expired");
        uint64_t newest = 0;
        require(sheaf_read_all(job, "removed", &newest, NULL, 0, NULL) == SHEAF_NOT_COMMITTED, "removed");
    } else {
        require(!strcmp(argv[1], "continue"), "usage: files save|gather|check|continue");
        /* The old checkpoints expire, and the new ones still hold bytes of theirs. */
        for (uint64_t number = 4; number <= 6; number++) save_pieces("run 1/layers", number, PIECE);
        check_pieces("run 1/layers", 0, 6, PIECE);
        save_arrays(30);
        check_arrays(30);
    }
    return sheaf_leave(job);
}
