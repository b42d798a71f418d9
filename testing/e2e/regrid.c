/* `save RECORD` or `read RECORD`: moves a file whose records are dealt to the ranks in turn.
 * Each rank prints its number, and how many descriptors the call has added to those that it had. */
#define _POSIX_C_SOURCE 200809L

#include <dirent.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include <sheaf.h>

enum { SIZE = 40000000 };

static void check(int status) {
    if (status != SHEAF_OK) {
        fprintf(stderr, "%s: %s\n", sheaf_strerror(status), sheaf_last_error());
        exit(status);
    }
}

static int descriptors(void) {
    DIR *dir = opendir("/proc/self/fd");
    int count = 0;
    while (readdir(dir))
        count++;
    closedir(dir);
    return count;
}

static unsigned char byte_at(uint64_t offset) {
    return 1 + offset % 251;
}

int main(int argc, char **argv) {
    if (argc != 3)
        return 2;
    int is_save = strcmp(argv[1], "save") == 0;
    uint64_t record = strtoull(argv[2], NULL, 10);
    sheaf_job *job;
    check(sheaf_join(&job));
    uint64_t stride = record * sheaf_size(job);

    size_t most = SIZE / stride + 1;
    sheaf_piece *pieces = calloc(most, sizeof *pieces);
    unsigned char *expected = calloc(most, record);
    unsigned char *found = calloc(most, record);
    size_t count = 0;
    size_t bytes = 0;
    for (uint64_t start = record * sheaf_rank(job); start < SIZE; start += stride) {
        uint64_t length = record < SIZE - start ? record : SIZE - start;
        pieces[count++] = (sheaf_piece){start, length};
        for (uint64_t offset = start; offset < start + length; offset++)
            expected[bytes++] = byte_at(offset);
    }

    uint64_t number = 1;
    int before = descriptors();
    if (is_save)
        check(sheaf_write_all(job, "f", number, SIZE, pieces, count, expected));
    else
        check(sheaf_read_all(job, "f", &number, pieces, count, found));
    printf("%d %d\n", sheaf_rank(job), descriptors() - before);

    /* No rank may leave, and so close its links, until all have counted. */
    check(sheaf_read_all(job, "f", &number, pieces, 0, found));
    check(sheaf_leave(job));
    return !is_save && memcmp(found, expected, bytes) != 0;
}
