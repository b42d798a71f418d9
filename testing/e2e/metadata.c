/* What sheaf.h says of dimension names and attributes. Prints what does not hold. */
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
    int32_t cells[2][3] = {{0}};
    int16_t flags[3] = {-1, 0, 7};
    float time = 0.5f;
    const sheaf_array array = {.name = "a", .data = cells, .type = SHEAF_INT32, .axes = 2,
                               .replicated = 1, .shape = {2, 3}};
    const sheaf_dimensions dimensions = {"a", {"y", "x"}};
    sheaf_attribute attributes[] = {
        {.name = "time", .type = SHEAF_FLOAT32, .value = &time},
        {.array = "a", .name = "flags", .type = SHEAF_INT16, .value = flags, .count = 3},
        {.array = "a", .name = "units", .type = SHEAF_TEXT, .value = "m/s"},
    };
    const sheaf_metadata metadata = {&dimensions, 1, attributes, 3};
    char text[8];
    double reals[3];
    int64_t integers[3];
    size_t count = 1;
    uint64_t number = 0;

    EXPECT(sheaf_save_with(job, "f", 1, &array, 1, &metadata) == SHEAF_OK);
    time = 1.5f;
    sheaf_begin_save_with(job, "f", 2, &array, 1, &metadata, SHEAF_LEND);
    time = -1;
    EXPECT(sheaf_wait(job) == SHEAF_OK);
    REFUSED(sheaf_get_attribute(job, NULL, "time", SHEAF_FLOAT64, reals, &count), "no load");

    EXPECT(sheaf_load(job, "f", &number, NULL, 0) == SHEAF_OK);
    EXPECT(!sheaf_get_attribute(job, NULL, "time", SHEAF_FLOAT64, reals, &count) && *reals == 1.5);
    REFUSED(sheaf_get_attribute(job, NULL, "time", SHEAF_INT64, integers, &count), "is 1.5");
    REFUSED(sheaf_get_attribute(job, "a", "time", SHEAF_FLOAT64, reals, &count), "no attribute");
    REFUSED(sheaf_get_attribute(job, "a", "flags", SHEAF_INT64, integers, &count), "3 are needed");
    EXPECT(!sheaf_get_attribute(job, "a", "flags", SHEAF_INT64, integers, &count));
    EXPECT(!sheaf_get_attribute(job, "a", "flags", SHEAF_FLOAT64, reals, &count));
    EXPECT(integers[0] == -1 && integers[2] == 7 && reals[2] == 7);
    EXPECT(!sheaf_get_attribute(job, "a", "units", SHEAF_TEXT, NULL, &count) && count == 4);
    EXPECT(!sheaf_get_attribute(job, "a", "units", SHEAF_TEXT, text, &count));
    EXPECT(!strcmp(text, "m/s"));
    EXPECT(!sheaf_get_dimension(job, "a", 1, text, &count) && !strcmp(text, "x"));
    REFUSED(sheaf_get_dimension(job, "a", 2, text, &count), "no name");
    REFUSED(sheaf_get_dimension(job, "a", -1, text, &count), "no name");
    EXPECT(sheaf_load(job, "g", &number, NULL, 0) == SHEAF_NOT_COMMITTED);
    REFUSED(sheaf_get_dimension(job, "a", 1, text, &count), "no load");

    const uint64_t huge = UINT64_MAX;
    const sheaf_attribute bad[6] = {
        {NULL, NULL, SHEAF_TEXT, "x", 0},      {NULL, "b", SHEAF_TEXT, NULL, 0},
        {NULL, "b", SHEAF_FLOAT64, NULL, 0},   {NULL, "b", SHEAF_COMPLEX64, reals, 0},
        {NULL, "b", SHEAF_UINT64, &huge, 0},   {"a", "units", SHEAF_TEXT, "knots", 0},
    };
    const char *words[6] = {"name is null", "text is null", "numbers is null", "type 11", "2^63",
                            "ranks disagree"};
    for (int mistake = 0; mistake < 6; mistake++) {
        if (rank == 1) attributes[2] = bad[mistake];
        REFUSED(sheaf_save_with(job, "f", 3, &array, 1, &metadata), words[mistake]);
        sheaf_begin_save_with(job, "f", 3, &array, 1, &metadata, SHEAF_SNAPSHOT);
        REFUSED(sheaf_wait(job), words[mistake]);
    }
    return sheaf_leave(job);
}
