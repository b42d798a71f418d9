/* What sheaf.h says of arrays and of saves in the background. Prints what does not hold. */
#include <sheaf.h>
#include <stdio.h>
#include <string.h>

#define EXPECT(claim) \
    if (!(claim)) printf("rank %d, line %d: %s\n", rank, __LINE__, sheaf_last_error())
#define REFUSED(call, words) EXPECT((call) == SHEAF_INVALID && strstr(sheaf_last_error(), words))

int main(void) {
    sheaf_job *job;
    if (sheaf_join(&job)) return 1;
    int rank = sheaf_rank(job);
    int32_t mine = 10 + rank, all[3] = {0};
    uint64_t number = 0;
    const sheaf_array good = {.name = "a", .data = &mine, .type = SHEAF_INT32, .axes = 1,
                              .shape = {3}, .start = {rank}, .count = {1}};
    sheaf_array bad[6] = {good, good, good, good, good, good};
    const char *words[6] = {"null", "type 0", "order -1", "axes of 9", "memory has 0", "outside"};
    bad[0].name = NULL, bad[1].type = 0, bad[2].order = -1;
    bad[3].axes = 9, bad[4].data = NULL, bad[5].count[0] = UINT64_MAX;

    REFUSED(sheaf_wait(job), "no save has begun");
    EXPECT(sheaf_save(job, "f", 1, &good, 1) == SHEAF_OK);
    for (int mistake = 0; mistake < 6; mistake++) {
        const sheaf_array *array = rank == 1 ? &bad[mistake] : &good;
        REFUSED(sheaf_save(job, "f", 2, array, 1), words[mistake]);
        REFUSED(sheaf_load(job, "f", &number, array, 1), words[mistake]);
        EXPECT(sheaf_begin_save(job, "f", 2, array, 1, mistake % 2) == SHEAF_OK);
        REFUSED(sheaf_wait(job), words[mistake]);
    }
    REFUSED(sheaf_load(job, "f", rank == 2 ? NULL : &number, &good, 1), "rank 2");
    sheaf_array whole = good;
    whole.data = all, whole.replicated = 1;
    EXPECT(sheaf_load(job, "f", &number, &whole, 1) == SHEAF_OK);
    EXPECT(number == 1 && all[0] == 10 && all[1] == 11 && all[2] == 12);

    for (int mode = SHEAF_LEND; mode <= SHEAF_SNAPSHOT; mode++) {
        sheaf_piece piece = {4 * rank, 4}, everything = {0, 12}, absurd = {0, 1ull << 40};
        sheaf_begin_write(job, "g", 1 + mode, 12, rank ? &piece : &absurd, 1, &mine, mode);
        REFUSED(sheaf_wait(job), "rank 0");
        mine = 100 * mode + rank;
        sheaf_begin_write(job, "g", 1 + mode, 12, &piece, 1, &mine, mode);
        if (mode == SHEAF_SNAPSHOT) mine = -1, piece.offset = 99;
        number = 0;
        EXPECT(sheaf_read_all(job, "g", &number, &everything, 1, all) == SHEAF_OK);
        EXPECT(sheaf_test(job) && sheaf_wait(job) == SHEAF_OK);
        EXPECT(number == 1u + mode && all[0] == 100 * mode && all[2] == 100 * mode + 2);
    }
    return sheaf_leave(job);
}
