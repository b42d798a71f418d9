/* gpu GIB ROW_BYTES host|device [snapshots]: one rank of a job that saves and loads 32 fields with halos, and checks every byte.
 * With `snapshots`, it then saves in the background while kernels run. testing/gpu/build builds it, and docs/gpu.md has its figures. */
#include "model.h"

#include <sheaf.h>
#include <string.h>
#include <time.h>

#define OK(call) do { int status = call; if (status) fprintf(stderr, "line %d: %d: %s\n", __LINE__, status, sheaf_last_error()), exit(1); } while (0)
#define SAY(...) (rank ? 0 : printf(__VA_ARGS__))

enum { FIELDS = 32, HALO = 3, PLANES = 64, SAVES = 5, LOADS = 3 };
#define UNTOUCHED UINT64_C(0xa5a5a5a5a5a5a5a5)

/* Adds 1 to each of 2^26 words, which takes as long as the device's memory makes it. */
static const char SWEEP[] =
    ".version 7.0\n.target sm_70\n.address_size 64\n"
    ".visible .entry sweep(.param .u64 words) { .reg .u32 block, thread; .reg .u64 at, offset, word;\n"
    "ld.param.u64 at, [words]; mov.u32 block, %ctaid.x; mov.u32 thread, %tid.x; mad.lo.u32 thread, block, 1024, thread;\n"
    "mul.wide.u32 offset, thread, 8; add.u64 at, at, offset; ld.global.u64 word, [at]; add.u64 word, word, 1; st.global.u64 [at], word; ret; }\n";

static sheaf_job *job;
static sheaf_array fields[FIELDS];
static uint64_t rank, *scratch, step;
static size_t bytes;
static int is_on_device;

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static double together(void) { return sheaf_should_stop(job, 0, &(int){0}), now(); }

static double mebibytes(const char *key) {
    char line[200];
    double found = 0;
    FILE *status = fopen("/proc/self/status", "r");
    while (fgets(line, sizeof line, status))
        if (!strncmp(line, key, strlen(key))) found = atof(line + strlen(key)) / 1024;
    return fclose(status), found;
}

/* Fills `scratch` as a field should be, or gives how many of its cells are not so. */
static size_t visit(uint64_t field, int is_filling) {
    sheaf_array *it = fields + field;
    uint64_t *cell = scratch, wrong = 0;
    for (uint64_t z = 0; z < PLANES; z++)
        for (uint64_t y = -HALO; y != it->count[1] + HALO; y++) {
            uint64_t first = ((field * PLANES + z) * it->shape[1] + it->start[1] + y) * it->shape[2] + it->start[2] + 1;
            for (uint64_t x = -HALO; x != it->count[2] + HALO; x++, cell++) {
                uint64_t mixed = (first + x) * 0x9e3779b97f4a7c15, is_held = x < it->count[2] && y < it->count[1];
                if (is_filling) *cell = is_held ? mixed ^ mixed >> 29 : 0;
                else wrong += *cell != (is_held ? mixed ^ mixed >> 29 : UNTOUCHED);
            }
        }
    return wrong;
}

static void copy(void *to, const void *from) { is_on_device ? model_copy(to, from, bytes) : (void)memcpy(to, from, bytes); }

static void blank(void) {
    memset(scratch, 0xa5, bytes);
    for (int at = 0; at < FIELDS; at++) copy(fields[at].data, scratch);
}

static void load_and_check(int times) {
    SAY("; loads");
    for (int load = 0; load < times; load++) {
        blank();
        double began = together();
        OK(sheaf_load(job, "model", &step, fields, FIELDS));
        double ended = together();
        SAY(" %.2f", ended - began);
    }
    for (int at = 0; at < FIELDS; at++) copy(scratch, fields[at].data), CHECK(!visit(at, 0));
    SAY(" s; all right\n");
}

/* Kernels a second, for a second or else until the save has ended. The model waits for every tenth. */
static double rate_of_kernels(void *kernel, void *words, int is_saving) {
    double began = now(), count = 0;
    for (; is_saving ? !sheaf_test(job) : now() < began + 1; count += 10) {
        for (int each = 0; each < 10; each++) CUDA(cuLaunchKernel(kernel, 1 << 16, 1, 1, 1024, 1, 1, 0, model_stream, (void *[]){&words}, NULL));
        CUDA(cuStreamSynchronize(model_stream));
    }
    return count / (now() - began);
}

static void snapshots(void) {
    void *module, *kernel, *words = model_allocate(8 << 26, ON_DEVICE);
    CUDA(cuModuleLoadData(&module, SWEEP));
    CUDA(cuModuleGetFunction(&kernel, module, "sweep"));
    SAY("  snapshots");
    for (int save = 0; save < SAVES; save++) {
        double alone = rate_of_kernels(kernel, words, 0), began = together();
        OK(sheaf_begin_save(job, "model", ++step, fields, FIELDS, SHEAF_SNAPSHOT));
        double pause = now() - began, beside = rate_of_kernels(kernel, words, 1);
        OK(sheaf_wait(job));
        SAY(" (pause %.1f ms, kernels %.1f%%, %.2f s)", pause * 1e3, 100 * beside / alone, now() - began);
    }
    load_and_check(1);
}

int main(int count, char **words) {
    char names[FIELDS][8];
    if ((is_on_device = !strcmp(words[3], "device"))) model_start();
    OK(sheaf_join(&job));
    uint64_t ranks = sheaf_size(job), across = ranks % 2 ? 1 : 2, row = atoi(words[2]) / 8;
    uint64_t rows = atof(words[1]) * (1 << 30) / ranks / FIELDS / PLANES / row / 8;
    rank = sheaf_rank(job);
    scratch = malloc(bytes = PLANES * (rows + 2 * HALO) * (row + 2 * HALO) * 8);
    for (int at = 0; at < FIELDS; at++) {
        sprintf(names[at], "f%d", at);
        fields[at] = (sheaf_array){names[at], model_allocate(bytes, is_on_device ? ON_DEVICE : ON_HOST), .type = SHEAF_FLOAT64, .axes = 3,
                                   .shape = {PLANES, rows * (ranks / across), row * across}, .start = {0, rank / across * rows, rank % across * row},
                                   .count = {PLANES, rows, row}, .halo_before = {0, HALO, HALO}, .halo_after = {0, HALO, HALO}};
        visit(at, 1);
        copy(fields[at].data, scratch);
    }
    double before = mebibytes("VmRSS:");
    SAY("%-6s %d ranks, %s GiB, rows of %4s B: saves", words[3], (int)ranks, words[1], words[2]);
    for (int save = 0; save < SAVES; save++) {
        double began = together();
        OK(sheaf_save(job, "model", ++step, fields, FIELDS));
        double ended = together();
        SAY(" %.2f", ended - began);
    }
    SAY(" s");
    load_and_check(LOADS);
    if (count > 4) snapshots();
    if (rank == 0 || rank == ranks - 1) printf("  rank %d grew by %.1f MiB at most\n", (int)rank, mebibytes("VmHWM:") - before);
    return sheaf_leave(job);
}
