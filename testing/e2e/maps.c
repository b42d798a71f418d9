/* What sheaf.h says of maps. Prints what does not hold. */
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
    int64_t ids[] = {rank + 3, -1, rank, (rank + 1) % 3};
    int32_t cells[2][4] = {{rank + 3, -1, rank, -1}, {rank + 13, -1, rank + 10, -1}};
    uint64_t number = 0;
    sheaf_map map;
    EXPECT(sheaf_map_new(ids, 4, 3, &map) == SHEAF_OK);
    sheaf_array array = {.name = "t", .data = cells, .type = SHEAF_INT32, .axes = 2, .shape = {2, 6}};
    sheaf_array wrong = array;
    sheaf_array_by_map(&array, map, 1, 1);
    EXPECT(sheaf_save(job, "f", 1, &array, 1) == SHEAF_OK);
    EXPECT(sheaf_load(job, "f", &number, &array, 1) == SHEAF_OK);
    EXPECT(cells[1][0] == rank + 13 && cells[1][1] == -1 && cells[1][3] == ids[3] + 10);

    sheaf_array_by_map(&wrong, map, 1, 2);
    REFUSED(sheaf_save(job, "f", 2, rank == 1 ? &wrong : &array, 1), "axes that its map is for");
    wrong = array, wrong.count[0] = 1;
    REFUSED(sheaf_save(job, "f", 2, rank == 1 ? &wrong : &array, 1), "must be whole");

    sheaf_begin_save(job, "f", 2, &array, 1, SHEAF_LEND);
    sheaf_map_free(map);
    EXPECT(sheaf_wait(job) == SHEAF_OK);
    REFUSED(sheaf_save(job, "f", 3, &array, 1), "has been freed");
    REFUSED(sheaf_map_new(NULL, 4, 3, &map), "ids");
    EXPECT(map == 0);
    return sheaf_leave(job);
}
