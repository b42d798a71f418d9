/* One rank has a save refused for an array's name of BYTES bytes, and ends without leaving. So its record stays, with an
 * error that quotes the name. Its status is that of the join, or 99 if the error is not so long. */
#include <sheaf.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char **argv) {
    size_t bytes = atoi(argv[1]);
    double value = 1;
    sheaf_array array = {.name = memset(calloc(bytes + 1, 1), 'x', bytes), .data = &value, .type = SHEAF_FLOAT64};
    sheaf_job *job;
    int status = sheaf_join(&job);
    if (status)
        _exit(status);
    status = sheaf_save(job, "refused", 1, &array, 1);
    _exit(status == SHEAF_INVALID && strlen(sheaf_last_error()) >= bytes ? SHEAF_OK : 99);
}
