/* many_files COUNT FLAG   Opens COUNT stored files, writes to each, waits for FLAG, writes to each again, and closes them. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <unistd.h>

enum { LENGTH = 1 << 20, LIMIT = 256 };
static char bytes[LENGTH];

static int descriptors(void) {
    int count = 0;
    for (int fd = 0; fd < LIMIT; fd++) count += fcntl(fd, F_GETFD) >= 0;
    return count;
}

static int failed_writes(MPI_File *files, int count, MPI_Offset at) {
    int failed = 0;
    for (int i = 0; i < count; i++) failed += MPI_File_write_at(files[i], at, bytes, LENGTH, MPI_BYTE, MPI_STATUS_IGNORE) != 0;
    return failed;
}

int main(int argc, char **argv) {
    setrlimit(RLIMIT_NOFILE, &(struct rlimit){LIMIT, LIMIT});
    MPI_Init(&argc, &argv);
    int count = atoi(argv[1]);
    MPI_File *files = calloc(count, sizeof *files);
    char name[4200];
    memset(bytes, 'o', LENGTH);
    for (int i = 0; i < count; i++) {
        sprintf(name, "sheaf:f%d", i);
        if (MPI_File_open(MPI_COMM_WORLD, name, MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, files + i)) return 2;
    }
    int failed = failed_writes(files, count, 0), before = descriptors();
    sprintf(name, "%s.ready", argv[2]), close(creat(name, 0600));
    for (int polls = 0; polls < 3000 && access(argv[2], F_OK); polls++) usleep(100000);
    failed += failed_writes(files, count, LENGTH);
    sleep(2); /* The writes go on in the background. */
    int after = descriptors(), own = open("/dev/null", O_RDONLY), failed_closes = 0;
    if (own >= 0) close(own);
    printf("before=%d after=%d own_open_failed=%d failed_writes=%d\n", before, after, own < 0, failed), fflush(stdout);
    for (int i = 0; i < count; i++) failed_closes += MPI_File_close(files + i) != 0;
    printf("failed_closes=%d\n", failed_closes), fflush(stdout);
    return MPI_Finalize();
}
