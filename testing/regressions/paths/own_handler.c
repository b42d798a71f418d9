/* Has an error handler that carries on, and closes "rst" when it has no descriptors left.
 * With an argument, it first makes handlers of eight other functions. */
#include <mpi.h>
#include <stdio.h>
#include <sys/resource.h>

static int calls;

static void count_call(MPI_File *file, int *code, ...) {
    calls++;
}

#define OTHER(n) static void other_##n(MPI_File *file, int *code, ...) { calls += 10 * n; }
OTHER(1) OTHER(2) OTHER(3) OTHER(4) OTHER(5) OTHER(6) OTHER(7) OTHER(8)

int main(int count, char **words) {
    MPI_File file;
    MPI_Errhandler handler;
    struct rlimit usual;
    MPI_Init(&count, &words);
    MPI_File_errhandler_function *others[] = {other_1, other_2, other_3, other_4, other_5, other_6, other_7, other_8};
    for (int i = 0; count > 1 && i < 8; i++) MPI_File_create_errhandler(others[i], &handler);
    MPI_File_create_errhandler(count_call, &handler);
    MPI_File_open(MPI_COMM_SELF, "rst", MPI_MODE_RDWR, MPI_INFO_NULL, &file);
    MPI_File_set_errhandler(file, handler);
    MPI_Errhandler_free(&handler);
    MPI_File_write_at(file, 0, "a", 1, MPI_BYTE, MPI_STATUS_IGNORE);
    getrlimit(RLIMIT_NOFILE, &usual);
    setrlimit(RLIMIT_NOFILE, &(struct rlimit){3, usual.rlim_max});
    int failed = MPI_File_close(&file);
    setrlimit(RLIMIT_NOFILE, &usual);
    dprintf(1, "0 close %s\n0 calls %d\n", failed ? "ERR" : "ok", calls);
    return MPI_Finalize();
}
