/* ranks CASE [PLANES [CELLS_A_ROW]]: one rank of a job whose arrays are on a GPU. It checks every byte, and every halo. */
#include "model.h"

#include <sheaf.h>
#include <string.h>

#define OK(call) do { int status = call; if (status) fprintf(stderr, "line %d: %d: %s\n", __LINE__, status, sheaf_last_error()), exit(1); } while (0)
#define REFUSED(call, why) do { int status = call; if (status != SHEAF_INVALID || !strstr(sheaf_last_error(), why)) \
    fprintf(stderr, "line %d: %d: %s\n", __LINE__, status, sheaf_last_error()), exit(1); } while (0)

enum { HALO = 3, ROWS = 64, ROW_GROUPS = 12, CELLS = 30011 };
#define UNTOUCHED UINT64_C(0xa5a5a5a5a5a5a5a5)

static sheaf_job *job;
static uint64_t rank, ranks, planes = 2, row = 32;

static uint64_t value(uint64_t step, uint64_t array, uint64_t cell) {
    uint64_t mixed = ((step * 16 + array) << 40 | cell) * 0x9e3779b97f4a7c15;
    return mixed ^ mixed >> 29;
}

/* Fields with halos, one in each place, and then one that is replicated. */
static struct state { sheaf_array arrays[PLACES + 1]; int places[PLACES + 1]; size_t count; } state;

static size_t cells_of(const sheaf_array *it) { return it->count[0] * (it->count[1] + 2 * HALO) * (it->count[2] + 2 * HALO); }

static struct state new_state(int count, int is_on_host) {
    static const char *const names[] = {"a", "b", "c", "d", "e", "f", "replicated"};
    struct state new = {.count = count};
    for (int at = 0; at < count; at++) {
        sheaf_array *it = new.arrays + at;
        *it = (sheaf_array){names[at], .type = SHEAF_UINT64, .axes = 3, .shape = {planes, ROWS, ROW_GROUPS * row},
                            .halo_before = {0, HALO, HALO}, .halo_after = {0, HALO, HALO}, .replicated = at == PLACES};
        memcpy(it->count, it->shape, sizeof it->count);
        if (!it->replicated) it->start[2] = rank * (it->count[2] /= ranks);
        new.places[at] = is_on_host ? ON_HOST : it->replicated ? (int)rank % PLACES : at;
        it->data = model_allocate(8 * cells_of(it), new.places[at]);
    }
    return new;
}

/* What an array holds at a step. At 0 it is all as its halo. */
static uint64_t *expected(const sheaf_array *it, int index, uint64_t step) {
    uint64_t *all = malloc(8 * cells_of(it)), *cell = all;
    for (uint64_t z = 0; z < it->count[0]; z++)
        for (uint64_t y = -HALO; y != it->count[1] + HALO; y++)
            for (uint64_t x = -HALO; x != it->count[2] + HALO; x++) {
                int is_held = step && y < it->count[1] && x < it->count[2];
                *cell++ = is_held ? value(step, index, (z * it->shape[1] + y) * it->shape[2] + it->start[2] + x) : UNTOUCHED + rank;
            }
    return all;
}

/* Launches the kernels of a step, and does not wait for them. */
static void compute(struct state *it, uint64_t step) {
    for (size_t at = 0; at < it->count; at++) {
        uint64_t *cells = expected(it->arrays + at, at, step);
        model_launch(it->arrays[at].data, it->places[at], cells, 8 * cells_of(it->arrays + at));
        free(cells);
    }
}

static int holds(const void *memory, const void *wanted, size_t bytes) {
    void *found = malloc(bytes);
    model_copy(found, memory, bytes);
    int is_same = !memcmp(found, wanted, bytes);
    return free(found), is_same;
}

static void check(struct state *it, uint64_t step) {
    for (size_t at = 0; at < it->count; at++) {
        uint64_t *cells = expected(it->arrays + at, at, step);
        CHECK(holds(it->arrays[at].data, cells, 8 * cells_of(it->arrays + at)));
        free(cells);
    }
}

/* The host's way of loading is the judge of what has been saved. */
static void check_saved(uint64_t step) {
    struct state on_host = new_state(state.count, 1);
    uint64_t found = 0;
    compute(&on_host, 0);
    OK(sheaf_load(job, "model", &found, on_host.arrays, on_host.count));
    CHECK(found == step);
    check(&on_host, step);
    for (size_t at = 0; at < on_host.count; at++) free(on_host.arrays[at].data);
}

static void save(void) {
    state = new_state(PLACES + 1, 0);
    compute(&state, 1);
    OK(sheaf_save(job, "model", 1, state.arrays, state.count));
    check_saved(1);
}

static void load(void) {
    uint64_t step = 0;
    state = new_state(PLACES + 1, 0);
    compute(&state, 0);
    OK(sheaf_resume(job, "model", &step, state.arrays, state.count));
    check(&state, step);
    CHECK(step == 1);
}

static void replicas_differ(void) {
    state = new_state(PLACES + 1, 0);
    compute(&state, 1);
    uint64_t other = 7, *last = (uint64_t *)state.arrays[PLACES].data + cells_of(state.arrays + PLACES) - HALO * (ROW_GROUPS * row + 2 * HALO + 1) - 1;
    if (rank == 0) model_copy(last, &other, 8);
    REFUSED(sheaf_save(job, "model", 1, state.arrays, state.count), "replicated");
}

/* Each rank has cells in no order, then padding, and then a ghost from another rank. */
static void maps(void) {
    enum { LEVELS = 5 };
    int64_t *ids = malloc(8 * (CELLS + 2));
    size_t count = 0;
    for (uint64_t at = rank; at < CELLS; at += ranks) {
        ids[count++] = at * 7919 % CELLS;
        if (at == 100 * ranks + rank) ids[count++] = -1;
    }
    size_t owned = count, bytes = 8 * LEVELS * (count + 1);
    ids[count++] = ranks > 1 ? (int64_t)((rank + 1) % ranks * 7919) : -1;
    uint64_t *cells = malloc(bytes), *blank = memset(malloc(bytes), 0xa5, bytes), step = 0;
    for (size_t at = 0; at < LEVELS * count; at++) cells[at] = ids[at % count] < 0 ? UNTOUCHED : value(1, at / count, ids[at % count]);

    sheaf_map map;
    sheaf_array array = {"mesh", model_allocate(bytes, ON_DEVICE), .type = SHEAF_UINT64, .axes = 2, .shape = {LEVELS, CELLS}};
    REFUSED(sheaf_map_new(array.data, count, owned, &map), "is on a GPU");
    OK(sheaf_map_new(ids, count, owned, &map));
    sheaf_array_by_map(&array, map, 1, 1);
    model_launch(array.data, ON_DEVICE, cells, bytes);
    OK(sheaf_save(job, "mesh", 1, &array, 1));
    model_launch(array.data, ON_DEVICE, blank, bytes);
    OK(sheaf_load(job, "mesh", &step, &array, 1));
    CHECK(holds(array.data, cells, bytes));

    uint64_t *all = malloc(8 * LEVELS * CELLS);
    OK(sheaf_load(job, "mesh", &step, &(sheaf_array){"mesh", all, .type = SHEAF_UINT64, .axes = 2, .replicated = 1, .shape = {LEVELS, CELLS}}, 1));
    for (size_t at = 0; at < LEVELS * CELLS; at++) CHECK(all[at] == value(1, at / CELLS, at % CELLS));
}

/* Pieces of many lengths, from the file's end to its start. */
static void pieces(void) {
    enum { COUNT = 700 };
    sheaf_piece list[COUNT];
    uint64_t size = 0, bytes = 0, step = 0;
    for (int at = COUNT - 1; at >= 0; at--) {
        uint64_t length = at % 100 ? 1 + value(0, 0, at) % (at % 3 ? 40 : 3000) : 300001;
        list[at] = (sheaf_piece){size + rank * length, length};
        size += ranks * length, bytes += length;
    }
    uint8_t *own = malloc(bytes), *found = malloc(bytes), *blank = calloc(bytes, 1), *buffer = model_allocate(bytes, ON_DEVICE);
    for (uint64_t round = 1; round <= 3; round++) {
        for (uint64_t at = 0; at < bytes; at++) own[at] = value(round, rank, at);
        model_launch(buffer, ON_DEVICE, own, bytes);
        if (round == 1) OK(sheaf_write_all(job, "plain", round, size, list, COUNT, buffer));
        else OK(sheaf_begin_write(job, "plain", round, size, list, COUNT, buffer, round == 2 ? SHEAF_LEND : SHEAF_SNAPSHOT));
        if (round == 2) OK(sheaf_wait(job));
        model_copy(buffer, blank, bytes);
        OK(sheaf_resume_pieces(job, "plain", &step, list, COUNT, found));
        CHECK(step == round && !memcmp(found, own, bytes));
        model_launch(buffer, ON_DEVICE, blank, bytes);
        OK(sheaf_read_all(job, "plain", &step, list, COUNT, buffer));
        CHECK(holds(buffer, own, bytes));
    }
    sheaf_piece twice[] = {list[0], list[0]};
    REFUSED(sheaf_read_all(job, "plain", &step, twice, 2, buffer), "may ask for a byte only once");
    uint8_t *managed = model_allocate(bytes, MANAGED);
    OK(sheaf_read_all(job, "plain", &step, twice, 2, managed));
    CHECK(holds(managed, own, list[0].length) && holds(managed + list[0].length, own, list[0].length));
    REFUSED(sheaf_read_all(job, "plain", &step, rank ? twice : (void *)buffer, 1, found), "pieces is on a GPU");
    sheaf_metadata metadata = {.attributes = &(sheaf_attribute){.name = "time", .type = SHEAF_FLOAT64, .value = buffer}, .attribute_count = 1};
    REFUSED(sheaf_save_with(job, "model", 1, &(sheaf_array){"n", &step, .type = SHEAF_UINT64}, 1, &metadata), "is on a GPU");
}

static void save_a_snapshot(uint64_t step, long on_devices) {
    long before = &stand_in ? stand_in.allocations : 0;
    compute(&state, step);
    /* The save cannot end until rank 0 has counted. */
    if (rank) OK(sheaf_should_stop(job, 0, &(int){0}));
    OK(sheaf_begin_save(job, "model", step, state.arrays, state.count, SHEAF_SNAPSHOT));
    if (!rank && &stand_in) CHECK(stand_in.allocations == before + on_devices);
    compute(&state, 0);
    check(&state, 0);
    if (!rank) OK(sheaf_should_stop(job, 0, &(int){0}));
    OK(sheaf_wait(job));
    if (&stand_in) CHECK(stand_in.allocations == before);
    check_saved(step);
}

static void snapshots(void) {
    int may_stay = !getenv("SHEAF_GPU_SNAPSHOT");
    size_t free, total;
    state = new_state(PLACES + 1, 0);
    save_a_snapshot(1, 2 * may_stay);
    save_a_snapshot(2, 2 * may_stay);
    CUDA(cuMemGetInfo_v2(&free, &total));
    if (!rank && may_stay) model_allocate(free - total / 16, ON_DEVICE);
    save_a_snapshot(3, may_stay);
}

/* The model captures a graph for as long as a save runs in the background. */
static void capture(void) {
    state = new_state(PLACES + 1, 0);
    for (int mode = SHEAF_LEND; mode <= SHEAF_SNAPSHOT; mode++) {
        void *graph;
        compute(&state, 1 + mode);
        if (rank) OK(sheaf_should_stop(job, 0, &(int){0}));
        OK(sheaf_begin_save(job, "model", 1 + mode, state.arrays, state.count, mode));
        CUDA(cuStreamBeginCapture_v2(model_stream, GLOBAL_CAPTURE));
        model_spin(0);
        if (!rank) OK(sheaf_should_stop(job, 0, &(int){0}));
        OK(sheaf_wait(job));
        CUDA(cuStreamEndCapture(model_stream, &graph));
        check_saved(1 + mode);
    }
}

static void reset(void) {
    save();
    CUDA(cuDevicePrimaryCtxReset_v2(0));
    model_start();
    load();
    /* Sheaf's threads, and a caller without a context, are left as they were. */
    context current;
    CUDA(cuCtxSetCurrent(NULL));
    OK(sheaf_save(job, "model", 2, state.arrays, state.count));
    CUDA(cuCtxGetCurrent(&current));
    CHECK(!current);
}

/* A kernel of 30 s holds up the copies of a save in the background, since the device has one queue. */
static void long_kernel(void) {
    state = new_state(1, 0);
    compute(&state, 1);
    if (rank) OK(sheaf_should_stop(job, 0, &(int){0}));
    OK(sheaf_begin_save(job, "model", 1, state.arrays, state.count, SHEAF_LEND));
    if (!rank) {
        void *pinned = model_allocate(8, PINNED);
        model_spin(30);
        CUDA(cuMemcpyAsync((device_address)pinned, (device_address)state.arrays[0].data, 8, model_stream));
        OK(sheaf_should_stop(job, 0, &(int){0}));
    }
    OK(sheaf_wait(job));
    if (!rank && &stand_in) CHECK(stand_in.stalls);
    check_saved(1);
}

/* The rest need the stand-in. */

static int is_troubled(void) { return rank == (uint64_t)atoi(getenv("TROUBLED_RANK")); }

static void stall(void (*call)(void)) {
    if (is_troubled()) stand_in.waits_left = 5, stand_in.stall_seconds = 30;
    call();
    CHECK(!is_troubled() || stand_in.stalls);
}

static void save_one(void) {
    state = new_state(1, 0);
    compute(&state, 1);
    OK(sheaf_save(job, "model", 1, state.arrays, state.count));
    check_saved(1);
}

static void stalled_save(void) { stall(save_one); }
static void stalled_load(void) { stall(load); }

static void failure(void) {
    uint64_t step = 0;
    save_one();
    if (is_troubled()) stand_in.waits_left = 2;
    REFUSED(sheaf_save(job, "model", 2, state.arrays, 1), "CUDA_ERROR_ILLEGAL_ADDRESS");
    REFUSED(sheaf_load(job, "model", &step, state.arrays, 1), "CUDA_ERROR_ILLEGAL_ADDRESS");
    OK(sheaf_begin_save(job, "model", 2, state.arrays, 1, SHEAF_SNAPSHOT));
    REFUSED(sheaf_wait(job), "CUDA_ERROR_ILLEGAL_ADDRESS");
    OK(sheaf_save(job, "host", 1, &(sheaf_array){"step", &step, .type = SHEAF_UINT64}, 1));
    stand_in.has_failed = 0;
    if (is_troubled()) stand_in.waits_left = 2;
    REFUSED(sheaf_load(job, "model", &step, state.arrays, 1), "CUDA_ERROR_ILLEGAL_ADDRESS");
    stand_in.has_failed = 0;
    check_saved(1);
}

static void counts(void) {
    uint64_t step = 0;
    state = new_state(1, 0);
    long planes_worth = 8 * planes * ROWS * state.arrays[0].count[2] / (16 << 10);
    compute(&state, 1);
    stand_in.copies = stand_in.most_pinned = 0;
    OK(sheaf_save(job, "model", 1, state.arrays, 1));
    CHECK(stand_in.copies > 0 && stand_in.copies <= planes_worth / 2);
    stand_in.copies = 0;
    OK(sheaf_load(job, "model", &step, state.arrays, 1));
    CHECK(stand_in.copies > 0 && stand_in.copies <= planes_worth * 3 / 2);
    CHECK(stand_in.most_pinned <= 2 << 20);
}

int main(int count, char **words) {
#define CASE(name) {#name, name}
    static const struct { const char *name; void (*run)(void); } cases[] = {
        CASE(save), CASE(load), CASE(replicas_differ), CASE(maps), CASE(pieces), CASE(snapshots), CASE(capture), CASE(reset),
        CASE(long_kernel), CASE(stalled_save), CASE(stalled_load), CASE(failure), CASE(counts)};
    if (count > 2) planes = atoi(words[2]);
    if (count > 3) row = atoi(words[3]);
    OK(sheaf_join(&job));
    rank = sheaf_rank(job), ranks = sheaf_size(job);
    /* The driver is loaded, but not initialised. */
    if (!strcmp(words[1], "pieces")) OK(sheaf_save(job, "early", 1, &(sheaf_array){"row", &row, .type = SHEAF_UINT64}, 1));
    model_start();
    for (size_t at = 0; at < sizeof cases / sizeof *cases; at++)
        if (!strcmp(words[1], cases[at].name)) return cases[at].run(), sheaf_leave(job);
    return 2;
}
