/* One rank reads the attributes of FILE, and prints a line. When its input ends it saves. Its status is that of the first call that fails. */
#include <sheaf.h>
#include <stdint.h>
#include <stdio.h>

int main(int argc, char **argv) {
    uint64_t newest = 0;
    double value = 1;
    sheaf_array array = {.name = "time", .data = &value, .type = SHEAF_FLOAT64};
    sheaf_job *job;
    int status = sheaf_join(&job);
    if (status || (status = sheaf_load(job, argv[1], &newest, NULL, 0)))
        return status;
    puts("computing");
    fflush(stdout);
    getchar();
    return sheaf_save(job, "result", 1, &array, 1);
}
