/* Each rank saves one cell of ARRAYS arrays, which have four attributes of 64 bytes each. It prints by how many kB that has
 * raised its peak of resident memory. */
#include <sheaf.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>

static long peak(void) {
    struct rusage usage;
    getrusage(RUSAGE_SELF, &usage);
    return usage.ru_maxrss;
}

int main(int argc, char **argv) {
    static const char *names[] = {"a", "b", "c", "d"};
    static char text[65];
    int count = atoi(argv[1]);
    double value = 1;
    sheaf_job *job;
    if (sheaf_join(&job))
        return 1;
    memset(text, 'x', 64);
    sheaf_array *arrays = calloc(count, sizeof *arrays);
    sheaf_attribute *attributes = calloc(4 * count, sizeof *attributes);
    for (int index = 0; index < count; index++) {
        char *name = malloc(24);
        sprintf(name, "tracer %d", index);
        arrays[index] = (sheaf_array){.name = name, .data = &value, .type = SHEAF_FLOAT64, .axes = 1,
                                      .shape = {sheaf_size(job)}, .start = {sheaf_rank(job)}, .count = {1}};
        for (int which = 0; which < 4; which++)
            attributes[4 * index + which] = (sheaf_attribute){.array = name, .name = names[which], .type = SHEAF_TEXT, .value = text};
    }
    sheaf_metadata metadata = {.attributes = attributes, .attribute_count = 4 * count};
    long before = peak();
    int status = sheaf_save_with(job, "f", 1, arrays, count, &metadata);
    printf("%ld\n", peak() - before);
    sheaf_leave(job);
    return status;
}
