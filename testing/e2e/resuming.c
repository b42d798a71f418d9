/* Resuming, listing, inquiring, going back and pinning, as the header documents them. Prints what is wrong. */
#include <sheaf.h>
#include <stdio.h>
#include <string.h>

#define EXPECT(holds) ((holds) ? 0 : printf("line %d: %s\n", __LINE__, sheaf_last_error()))

int main(void) {
    sheaf_job *job;
    if (sheaf_join(&job) != SHEAF_OK) return 1;
    int rank = sheaf_rank(job);
    uint64_t ranks = sheaf_size(job), number = 7, numbers[3];
    float cells[2] = {-1, -1};
    sheaf_array found, layout = {.name = "t", .data = cells, .type = SHEAF_FLOAT32, .axes = 2,
                                 .order = SHEAF_ORDER_FORTRAN, .shape = {2, ranks},
                                 .start = {0, rank}, .count = {2, 1}};
    size_t count = 3;

    EXPECT(sheaf_resume(job, "f", &number, &layout, 1) == SHEAF_OK && number == 0 && cells[0] == -1);
    EXPECT(sheaf_checkpoints(job, "f", numbers, &count) == SHEAF_OK && count == 0);
    EXPECT(sheaf_find(job, "f", &number, &count) == SHEAF_NOT_COMMITTED);
    EXPECT(sheaf_inquire(job, 0, &found) == SHEAF_INVALID);

    for (uint64_t step = 1; step <= 4; step++) {
        cells[0] = step;
        EXPECT(sheaf_save(job, "f", step, &layout, 1) == SHEAF_OK);
        if (step == 1) EXPECT(sheaf_pin(job, "f", 1) == SHEAF_OK);
    }
    EXPECT(sheaf_checkpoints(job, "f", NULL, &count) == SHEAF_OK && count == 3);
    count = rank == 1 ? 2 : 3;
    EXPECT(sheaf_checkpoints(job, "f", numbers, &count) == SHEAF_INVALID && count == 3);
    EXPECT(sheaf_checkpoints(job, "f", numbers, &count) == SHEAF_OK);
    EXPECT(numbers[0] == 1 && numbers[1] == 3 && numbers[2] == 4);

    EXPECT(sheaf_find(job, "f", &number, &count) == SHEAF_OK && number == 4 && count == 1);
    EXPECT(sheaf_inquire(job, 1, &found) == SHEAF_INVALID);
    EXPECT(sheaf_inquire(job, 0, &found) == SHEAF_OK && !strcmp(found.name, "t"));
    EXPECT(found.type == SHEAF_FLOAT32 && found.order == SHEAF_ORDER_FORTRAN && found.axes == 2);
    EXPECT(found.shape[0] == 2 && found.shape[1] == ranks && found.count[1] == ranks);

    /* One rank's mistake fails the call on all. */
    EXPECT(sheaf_go_back(job, rank == 1 ? NULL : "f", 1) == SHEAF_INVALID);
    EXPECT(sheaf_resume(job, "f", rank == 1 ? NULL : &number, &layout, 1) == SHEAF_INVALID);
    sheaf_array other = layout;
    other.name = "absent";
    EXPECT(sheaf_resume(job, "f", &number, rank == 1 ? &other : &layout, 1) == SHEAF_INVALID);

    EXPECT(sheaf_go_back(job, "f", 1) == SHEAF_OK && sheaf_unpin(job, "f", 1) == SHEAF_OK);
    EXPECT(sheaf_resume(job, "f", &number, &layout, 1) == SHEAF_OK && number == 1 && cells[0] == 1);
    sheaf_piece first = {0, sizeof *cells};
    EXPECT(sheaf_resume_pieces(job, "f", &number, &first, 1, &cells[1]) == SHEAF_OK && cells[1] == 1);
    return sheaf_leave(job);
}
