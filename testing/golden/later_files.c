/* Saves or checks the files that golden stores have from 5ba9d2ef on: `later_files save`, `deep`, `compress`, `check` or `continue`.
 *
 * Those stores were made with this program, so what it saves must never change.
 * The parts under SHEAF_MAPPED are only in the stores whose header has that, which is from 0.3.0 on. */
#include <sheaf.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "later.h"

static sheaf_job *job;

static void require(int holds, const char *what) {
    if (holds) return;
    fprintf(stderr, "%s: %s\n", what, sheaf_last_error());
    exit(1);
}

/* Where the part of `rank` begins, if the ranks share `total` evenly. */
static int64_t edge(int64_t total, int rank) { return total * rank / sheaf_size(job); }

static int32_t values[VARIABLES * VALUES];

static void save_variables(const char *file, uint64_t number) {
    sheaf_piece pieces[VARIABLES];
    size_t count = 0, held = 0;
    int64_t first = edge(VALUES, sheaf_rank(job)), own = edge(VALUES, sheaf_rank(job) + 1) - first;
    for (int variable = 0; variable < VARIABLES; variable += number) {
        int64_t place = variable * VALUES + first;
        for (int i = 0; i < own; i++) values[held++] = value_at(place + i, number);
        pieces[count++] = (sheaf_piece){place * sizeof *values, own * sizeof *values};
    }
    require(sheaf_write_all(job, file, number, sizeof values, pieces, count, values) == SHEAF_OK, file);
}

static void check_variables(const char *file, uint64_t asked, uint64_t number) {
    int64_t first = edge(VARIABLES * VALUES, sheaf_rank(job)), end = edge(VARIABLES * VALUES, sheaf_rank(job) + 1);
    sheaf_piece piece = {first * sizeof *values, (end - first) * sizeof *values};
    require(sheaf_read_all(job, file, &asked, &piece, 1, values) == SHEAF_OK, file);
    require(asked == number, "the newest checkpoint is another");
    for (int64_t place = first; place < end; place++) {
        uint64_t writer = number;
        while (place / VALUES % writer != 0) writer /= 2;
        require(values[place - first] == value_at(place, writer), "a value is wrong");
    }
}

#ifdef SHEAF_MAPPED
enum { MOST_LEVELS = 1200, CELLS = 4001, ROWS = 300, COLUMNS = 30, SAVED_ROWS = 280, ARRAYS = 5 };

typedef struct {
    const char *name;
    int64_t levels;
} mesh_file;
/* Two ranks have enough of the second to store it by themselves, with an index of repeats. */
static const mesh_file MESH = {"mesh", 5}, DEEP = {"deep", MOST_LEVELS};

static const int32_t FILL = -9999;
static const int64_t LIMITS[] = {INT64_MIN, 7, INT64_MAX};

/* The replicated arrays, of types that are new in 0.3.0. */
static const uint8_t WET[] = {1, 0, 1};
static const char NAMES[2][4] = {"sea", "ice"};
static const uint16_t WEIGHTS[] = {0x3f80, 0xc020};

static struct {
    int64_t ids[CELLS], count, first_column, columns;
    int32_t t[MOST_LEVELS * CELLS], strip[ROWS * COLUMNS];
    uint8_t wet[3];
    char names[2][4];
    uint16_t weights[2];
} mesh;

static int is_land(int64_t id) { return id % 11 == 0; }

/* The cells of `t` are dealt out in no order, and `strip` is split into short rows. A save leaves out land and the last rows. */
static sheaf_map describe_mesh(mesh_file file, sheaf_array arrays[ARRAYS], int is_saving) {
    memset(&mesh, 0, sizeof mesh);
    for (int64_t turn = sheaf_rank(job); turn < CELLS; turn += sheaf_size(job)) {
        int64_t id = turn * 1543 % CELLS;
        if (!is_saving || !is_land(id)) mesh.ids[mesh.count++] = id;
    }
    mesh.first_column = edge(COLUMNS, sheaf_rank(job));
    mesh.columns = edge(COLUMNS, sheaf_rank(job) + 1) - mesh.first_column;

    sheaf_map map;
    require(sheaf_map_new(mesh.ids, mesh.count, mesh.count, &map) == SHEAF_OK, "map");
    arrays[0] = (sheaf_array){.name = "t", .data = mesh.t, .type = SHEAF_INT32, .axes = 2, .shape = {file.levels, CELLS}};
    sheaf_array_by_map(&arrays[0], map, 1, 1);
    arrays[1] = (sheaf_array){.name = "strip", .data = mesh.strip, .type = SHEAF_INT32, .axes = 2, .shape = {ROWS, COLUMNS},
                              .start = {0, mesh.first_column}, .count = {is_saving ? SAVED_ROWS : ROWS, mesh.columns}};
    arrays[2] = (sheaf_array){.name = "wet", .data = mesh.wet, .type = SHEAF_BOOL, .axes = 1, .replicated = 1, .shape = {3}};
    arrays[3] = (sheaf_array){.name = "names", .data = mesh.names, .type = SHEAF_CHAR, .axes = 2, .replicated = 1, .shape = {2, 4}};
    arrays[4] = (sheaf_array){.name = "weights", .data = mesh.weights, .type = SHEAF_BFLOAT16, .axes = 1, .replicated = 1, .shape = {2}};
    return map;
}

/* What this rank has at `index` of its memory for `t`, and for `strip`. */
static int32_t t_at(int64_t index, uint64_t number) {
    int64_t id = mesh.ids[index % mesh.count];
    return is_land(id) ? FILL : value_at(index / mesh.count % 7 * CELLS + id, number);
}

static int32_t strip_at(int64_t index, uint64_t number) {
    int64_t row = index / mesh.columns;
    return row >= SAVED_ROWS ? FILL : value_at(row * COLUMNS + mesh.first_column + index % mesh.columns, number);
}

static void save_mesh(mesh_file file, uint64_t number) {
    sheaf_array arrays[ARRAYS];
    sheaf_map map = describe_mesh(file, arrays, 1);
    for (int64_t i = 0; i < file.levels * mesh.count; i++) mesh.t[i] = t_at(i, number);
    for (int64_t i = 0; i < SAVED_ROWS * mesh.columns; i++) mesh.strip[i] = strip_at(i, number);
    memcpy(mesh.wet, WET, sizeof WET);
    memcpy(mesh.names, NAMES, sizeof NAMES);
    memcpy(mesh.weights, WEIGHTS, sizeof WEIGHTS);
    const double time = number / 4.0;
    const sheaf_attribute attributes[] = {
        {.array = "t", .name = "_FillValue", .type = SHEAF_INT32, .value = &FILL},
        {.array = "strip", .name = "_FillValue", .type = SHEAF_INT32, .value = &FILL},
        {.array = "t", .name = "limits", .type = SHEAF_INT64, .value = LIMITS, .count = 3},
        {.name = "time", .type = SHEAF_FLOAT64, .value = &time},
    };
    const sheaf_metadata metadata = {NULL, 0, attributes, 4};
    require(sheaf_save_with(job, file.name, number, arrays, ARRAYS, &metadata) == SHEAF_OK, file.name);
    sheaf_map_free(map);
}

static void check_mesh(mesh_file file, uint64_t number) {
    sheaf_array arrays[ARRAYS];
    sheaf_map map = describe_mesh(file, arrays, 0);
    require(sheaf_load(job, file.name, &number, arrays, ARRAYS) == SHEAF_OK, file.name);
    sheaf_map_free(map);
    for (int64_t i = 0; i < file.levels * mesh.count; i++) require(mesh.t[i] == t_at(i, number), "a cell of t is wrong");
    for (int64_t i = 0; i < ROWS * mesh.columns; i++) require(mesh.strip[i] == strip_at(i, number), "a cell of strip is wrong");
    require(!memcmp(mesh.wet, WET, sizeof WET), "wet");
    require(!memcmp(mesh.names, NAMES, sizeof NAMES), "names");
    require(!memcmp(mesh.weights, WEIGHTS, sizeof WEIGHTS), "weights");

    int64_t limits[3];
    size_t room = 3;
    require(!sheaf_get_attribute(job, "t", "limits", SHEAF_INT64, limits, &room) && !memcmp(limits, LIMITS, sizeof LIMITS), "limits");
    double time;
    room = 1;
    require(!sheaf_get_attribute(job, NULL, "time", SHEAF_FLOAT64, &time, &room) && time == number / 4.0, "time");
}

/* The first is pinned by hand, and `make` has the third pinned by SHEAF_KEEP_EVERY. */
static void check_kept_meshes(void) {
    const uint64_t expected[] = {1, 3, 4, 5};
    uint64_t kept[8];
    size_t count = 8;
    require(sheaf_checkpoints(job, "mesh", kept, &count) == SHEAF_OK, "mesh");
    require(count == 4 && !memcmp(kept, expected, sizeof expected), "other checkpoints are kept");
    for (size_t i = 0; i < count; i++) check_mesh(MESH, kept[i]);
}

/* Its job died after the second close, which had rewritten only half of it. */
static void check_provisional(void) {
    uint64_t newest = 0;
    require(sheaf_read_all(job, "provisional", &newest, NULL, 0, NULL) == SHEAF_CONFLICT, "provisional");
    check_variables("provisional", 1, 1);
}
#endif

int main(int argc, char **argv) {
    const char *usage = "usage: later_files save|deep|compress|check|continue";
    require(argc == 2, usage);
    require(sheaf_join(&job) == SHEAF_OK, "join");
    if (!strcmp(argv[1], "save")) {
#ifdef SHEAF_MAPPED
        save_mesh(MESH, 1);
        require(sheaf_pin(job, "mesh", 1) == SHEAF_OK, "pin");
        for (uint64_t number = 2; number <= 4; number++) save_mesh(MESH, number);
#endif
    } else if (!strcmp(argv[1], "deep")) {
#ifdef SHEAF_MAPPED
        save_mesh(DEEP, 1);
#endif
    } else if (!strcmp(argv[1], "compress")) {
        for (uint64_t number = 1; number <= 2; number++) save_variables("compressed", number);
#ifdef SHEAF_MAPPED
        save_mesh(MESH, 5);
#endif
    } else if (!strcmp(argv[1], "check")) {
        check_variables("compressed", 1, 1);
        check_variables("compressed", 0, 2);
        check_variables("mpiio", 1, 1);
        check_variables("mpiio", 0, 2);
#ifdef SHEAF_MAPPED
        check_kept_meshes();
        check_mesh(DEEP, 1);
        check_provisional();
#endif
    } else {
        require(!strcmp(argv[1], "continue"), usage);
        const char *files[] = {"compressed", "mpiio"};
        for (int i = 0; i < 2; i++) {
            save_variables(files[i], 4);
            check_variables(files[i], 0, 4);
        }
#ifdef SHEAF_MAPPED
        for (uint64_t number = 6; number <= 7; number++) save_mesh(MESH, number);
        check_mesh(MESH, 7);
        check_mesh(MESH, 1);
        check_mesh(MESH, 3);
#endif
    }
    return sheaf_leave(job);
}
