/* One rank saves files number FIRST to FIRST + COUNT - 1, as checkpoints LAST - 1 and LAST. A checkpoint is one number, with an
 * attribute of BYTES bytes. With a fifth argument, names are padded to so many digits. Prints how many files it has saved. */
#include <sheaf.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

int main(int argc, char **argv) {
    int first = atoi(argv[1]), count = atoi(argv[2]), saves = atoi(argv[3]), bytes = atoi(argv[4]), status = 0, done = 0;
    double value = 1;
    char name[1024], *text = memset(calloc(bytes + 1, 1), 'x', bytes);
    sheaf_array array = {.name = "time", .data = &value, .type = SHEAF_FLOAT64};
    sheaf_attribute namelist = {.name = "namelist", .type = SHEAF_TEXT, .value = text};
    sheaf_metadata metadata = {.attributes = &namelist, .attribute_count = 1};
    sheaf_job *job;
    if (sheaf_join(&job))
        return 1;
    for (; done < count && !status; done += !status) {
        snprintf(name, sizeof name, "member-%0*d", argc > 5 ? atoi(argv[5]) : 1, first + done);
        for (int number = saves - 1; number <= saves && !status; number++)
            status = sheaf_save_with(job, name, number, &array, 1, &metadata);
    }
    printf("%d\n", done);
    if (status)
        fprintf(stderr, "%s\n", sheaf_last_error());
    sheaf_leave(job);
    return status;
}
