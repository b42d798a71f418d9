/* Saves the first two of an array's four cells as checkpoint argv[1], with the _FillValue argv[2]. Then it loads and prints all four. */
#include <sheaf.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char **argv) {
    sheaf_job *job;
    if (argc != 3 || sheaf_join(&job)) return 2;
    uint64_t number = strtoull(argv[1], NULL, 10);
    double cells[4] = {1, 1}, value = atof(argv[2]);
    sheaf_array array = {.name = "t", .data = cells, .type = SHEAF_FLOAT64, .axes = 1, .shape = {4}, .count = {2}};
    sheaf_attribute fill = {"t", "_FillValue", SHEAF_FLOAT64, &value};
    if (sheaf_save_with(job, "ocean", number, &array, 1, &(sheaf_metadata){NULL, 0, &fill, 1})) {
        puts(sheaf_last_error());
        sheaf_leave(job);
        return 3;
    }
    array.count[0] = 4;
    if (sheaf_load(job, "ocean", &number, &array, 1)) return 4;
    printf("%g %g %g %g\n", cells[0], cells[1], cells[2], cells[3]);
    return sheaf_leave(job);
}
