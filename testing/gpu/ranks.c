/* One of two ranks, of which the second gives each call memory on a GPU. The driver is loaded only after the first save. */
#include "stand_in.h"

#include <dlfcn.h>
#include <sheaf.h>
#include <string.h>

#define REFUSED(call, what) CHECK(call == SHEAF_INVALID && strstr(sheaf_last_error(), what " is on a GPU"))

static sheaf_job *job;
static uint64_t rank, step;

static sheaf_array field_at(void *data) {
    return (sheaf_array){"t", data, .type = SHEAF_INT64, .axes = 1, .shape = {2}, .start = {rank}, .count = {1}};
}

static void saves_and_loads(int64_t *cell) {
    sheaf_array field = field_at(cell);
    *cell = 2 * ++step + rank;
    CHECK(!sheaf_save(job, "f", step, &field, 1));
    *cell = 0;
    CHECK(!sheaf_load(job, "f", &step, &field, 1) && *cell == (int64_t)(2 * step + rank));
}

static void refuses(void *on_gpu) {
    int64_t on_host = 0;
    void *data = rank ? on_gpu : &on_host;
    sheaf_array field = field_at(data), scalar = {"n", data, .type = SHEAF_INT64}, harmless = field_at(&on_host);
    sheaf_piece piece = {8 * rank, 8};
    sheaf_metadata metadata = {.attributes = &(sheaf_attribute){.name = "time", .type = SHEAF_INT64, .value = data}, .attribute_count = 1};
    REFUSED(sheaf_save(job, "f", step + 1, &field, 1), "rank 1: its array t");
    REFUSED(sheaf_save(job, "f", step + 1, &scalar, 1), "rank 1: its array n");
    REFUSED(sheaf_save_with(job, "f", step + 1, &harmless, 1, &metadata), "numbers");
    REFUSED(sheaf_load(job, "f", &(uint64_t){0}, &field, 1), "its array t");
    REFUSED(sheaf_resume(job, "f", &(uint64_t){0}, &field, 1), "its array t");
    REFUSED(sheaf_write_all(job, "plain", 1, 16, &piece, 1, data), "its buffer");
    REFUSED(sheaf_write_all(job, "plain", 1, 16, rank ? on_gpu : &piece, 1, &on_host), "pieces");
    REFUSED(sheaf_read_all(job, "f", &(uint64_t){0}, &piece, 1, data), "its buffer");
    REFUSED(sheaf_resume_pieces(job, "f", &(uint64_t){0}, &piece, 1, data), "its buffer");
    REFUSED(sheaf_map_new(on_gpu, 1, 1, &(sheaf_map){0}), "ids");
    for (int mode = SHEAF_LEND; mode <= SHEAF_SNAPSHOT; mode++) {
        CHECK(!sheaf_begin_save(job, "f", step + 1, &field, 1, mode));
        REFUSED(sheaf_wait(job), "its array t");
        CHECK(!sheaf_begin_write(job, "plain", 1, 16, &piece, 1, data, mode));
        REFUSED(sheaf_wait(job), "bytes");
    }
    CHECK(on_host == 0);
}

int main(void) {
    int64_t on_host;
    CHECK(!sheaf_join(&job));
    rank = sheaf_rank(job);
    saves_and_loads(&on_host);
    CHECK(!dlopen("libcuda.so.1", RTLD_LAZY | RTLD_NOLOAD));

    void *driver = dlopen("libcuda.so.1", RTLD_NOW);
    saves_and_loads(&on_host);
    void *(*allocate)(int) = dlsym(driver, "stand_in_allocate");
    refuses(allocate(ON_DEVICE));
    saves_and_loads(allocate(MANAGED));
    saves_and_loads(allocate(PINNED));
    saves_and_loads(&on_host);

    ((void (*)(void))dlsym(driver, "stand_in_fail"))();
    refuses(allocate(ON_DEVICE));
    saves_and_loads(&on_host);
    return sheaf_leave(job);
}
