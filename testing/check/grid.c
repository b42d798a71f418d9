/* The file `grid`: one array of words, with the shape (LEVELS, rows, COLUMNS) that grids.py has too. A rank holds a box of it, or
 * cells by a map. Both follow from its pieces. Sheaf is given a copy of `buffer` that has halos, or padding and ghosts, between those. */
#define LEVELS 4
#define COLUMNS 256
#define HALO 2
#define GHOSTS 3

static unsigned char *model;
static size_t model_bytes;

/* Where a piece lies in `model`, in words. */
static size_t place_of(size_t piece_index, int is_mapped, size_t in_level) {
    size_t level = piece_index / (count / LEVELS), within = piece_index % (count / LEVELS);
    if (is_mapped) return level * in_level + 1 + within;
    return level * in_level + (HALO + within) * (pieces[0].length / 8 + 2 * HALO) + HALO;
}

static sheaf_array box_of(sheaf_array array) {
    if (!count) return array;
    uint64_t first = pieces[0].offset / 8;
    array.start[1] = first / COLUMNS, array.start[2] = first % COLUMNS;
    array.count[0] = LEVELS, array.count[1] = count / LEVELS, array.count[2] = pieces[0].length / 8;
    array.halo_before[1] = array.halo_after[1] = array.halo_before[2] = array.halo_after[2] = HALO;
    return array;
}

/* The first id is padding. A save also has ghosts, whose memory is spoiled. */
static sheaf_map map_of(size_t ghosts) {
    size_t owned = 1 + count / LEVELS;
    int64_t *ids = malloc((owned + ghosts) * sizeof *ids);
    ids[0] = -1;
    for (size_t i = 1; i < owned; i++) ids[i] = pieces[i - 1].offset / 8;
    for (size_t i = 0; i < ghosts; i++) ids[owned + i] = i;
    sheaf_map map;
    if (sheaf_map_new(ids, owned + ghosts, owned, &map)) exit(99);
    free(ids);
    return map;
}

/* Between calls all of `model` is spoiled, unless Sheaf has written in a halo, or after its call. */
static size_t touched_in_model(void) {
    size_t touched = 0;
    for (size_t i = 0; i < model_bytes; i++) touched += model[i] != SPOILED;
    return touched;
}

static int call_on_grid(int saving, const sheaf_metadata *metadata, int (*load)(const sheaf_array *, size_t)) {
    int is_mapped = !!strstr(mode, "map");
    size_t ghosts = saving ? GHOSTS : 0;
    sheaf_map map = is_mapped ? map_of(ghosts) : 0;
    sheaf_array array = {.name = "cells", .type = SHEAF_UINT64, .axes = 3, .shape = {LEVELS, size / 8 / LEVELS / COLUMNS, COLUMNS}};
    if (is_mapped) sheaf_array_by_map(&array, map, 1, 2); else array = box_of(array);
    size_t in_level = is_mapped ? 1 + count / LEVELS + ghosts : (array.count[1] + 2 * HALO) * (array.count[2] + 2 * HALO);

    model_bytes = 8 * LEVELS * in_level;
    array.data = model = realloc(model, model_bytes);
    memset(model, SPOILED, model_bytes);
    unsigned char *at = buffer;
    for (size_t i = 0; i < count; at += pieces[i++].length) memcpy(model + 8 * place_of(i, is_mapped, in_level), at, pieces[i].length);

    int status = saving ? sheaf_save_with(job, file, number, &array, 1, metadata) : load(&array, 1);
    snprintf(error, sizeof error, "%s", sheaf_last_error());
    sheaf_map_free(map);

    at = buffer;
    for (size_t i = 0; i < count; at += pieces[i++].length) {
        unsigned char *cells = model + 8 * place_of(i, is_mapped, in_level);
        memcpy(at, cells, pieces[i].length);
        memset(cells, SPOILED, pieces[i].length);
    }
    return status;
}
