/* slow_launcher fatal|abort|exit   Rank 0 gives a write a bad offset. The launcher's process, which reads the rank's output,
 * gets no processor for a moment from just before the reason is printed. */
#define _GNU_SOURCE
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_stopped(pid_t process) {
    char path[64], state = 0;
    sprintf(path, "/proc/%d/stat", process);
    FILE *status = fopen(path, "r");
    fscanf(status, "%*d %*s %c", &state);
    fclose(status);
    return state == 'T';
}

static void hold_launcher(void) {
    pid_t launcher = getppid();
    kill(launcher, SIGSTOP);
    while (!is_stopped(launcher)) usleep(1000);
    symlink("yes", "held");
    /* With more to pass on, the launcher is surer to drop some. */
    syscall(SYS_write, STDOUT_FILENO, "failing\n", 8);
    /* Unlike fork, this runs no handlers of MPI's. */
    if (syscall(SYS_clone, SIGCHLD, 0, 0, 0, 0) != 0) return;
    usleep(300000);
    kill(launcher, SIGCONT);
    _exit(0);
}

/* The layer's own calls find this one first. */
ssize_t write(int descriptor, const void *bytes, size_t length) {
    static int reasons;
    if (descriptor == STDERR_FILENO && length > 6 && memcmp(bytes, "sheaf:", 6) == 0 && reasons++ == 0) hold_launcher();
    return syscall(SYS_write, descriptor, bytes, length);
}

int main(int count, char **words) {
    int rank;
    MPI_File file;
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (MPI_File_open(MPI_COMM_WORLD, "sheaf:f", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file)) return 0;
    if (strcmp(words[1], "fatal") == 0) MPI_File_set_errhandler(file, MPI_ERRORS_ARE_FATAL);
    while (rank != 0) pause();
    if (MPI_File_write_at(file, -1, "x", 1, MPI_BYTE, MPI_STATUS_IGNORE) == MPI_SUCCESS) return 0;
    if (strcmp(words[1], "abort") == 0) MPI_Abort(MPI_COMM_WORLD, 3);
    _exit(3);
}
