/* acts STEP...   A model on two or more ranks. Its file has three fields of FIELD bytes a rank. Rank 0 prints what it finds.
 *   save:PATH:LETTER (one open that empties the file)   half:PATH:LETTER (the same, but only the first field)
 *   field:PATH:LETTER:N (one open for field N)   h5save, h5half and h5field (the same through HDF5)
 *   read:PATH (MPI-IO)   plain:PATH (fopen)   h5read:PATH   look:PATH   delete:PATH   unlink:PATH   rename:OLD:NEW   mkdir:PATH
 *   reopen:PATH (writes nothing)   rmdir:PATH   sh:COMMAND   kill   exit:STATUS   abort
 *   block (blocks a signal that has a handler)   signal (leaves by _exit in a handler)
 *   stop (exit(0) without MPI_Finalize)   _exit:STATUS   lastexit (only the last rank exits with 1) */
#include <hdf5.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static int rank, ranks;
static long each;
static char *bytes;

static void say(const char *verb, const char *text) {
    if (rank == 0) printf("%s=%s\n", verb, text), fflush(stdout);
}

static int save(const char *path, char letter, int first, int end, int empties) {
    MPI_File file;
    if (MPI_File_open(MPI_COMM_WORLD, path, MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file)) return 1;
    int failed = empties && MPI_File_set_size(file, 0);
    memset(bytes, letter, each);
    for (int n = first; n < end; n++)
        failed |= MPI_File_write_at_all(file, (n * ranks + rank) * each, bytes, each, MPI_BYTE, MPI_STATUS_IGNORE);
    return MPI_File_close(&file) || failed;
}

static hid_t parallel(void) {
    H5Eset_auto(H5E_DEFAULT, NULL, NULL);
    hid_t list = H5Pcreate(H5P_FILE_ACCESS);
    H5Pset_fapl_mpio(list, MPI_COMM_WORLD, MPI_INFO_NULL);
    return list;
}

static int h5save(const char *path, char letter, int first, int end) {
    hid_t list = parallel(), file = first ? H5Fopen(path, H5F_ACC_RDWR, list) : H5Fcreate(path, H5F_ACC_TRUNC, H5P_DEFAULT, list);
    H5Pclose(list);
    if (file < 0) return 1;
    int failed = 0;
    memset(bytes, letter, each);
    for (int n = first; n < end; n++) {
        hsize_t all = each * ranks, own = each, at = each * rank;
        hid_t space = H5Screate_simple(1, &all, NULL), memory = H5Screate_simple(1, &own, NULL);
        hid_t set = H5Dcreate(file, (char[]){'0' + n, 0}, H5T_NATIVE_CHAR, space, H5P_DEFAULT, H5P_DEFAULT, H5P_DEFAULT);
        H5Sselect_hyperslab(space, H5S_SELECT_SET, &at, NULL, &own, NULL);
        failed |= H5Dwrite(set, H5T_NATIVE_CHAR, memory, space, H5P_DEFAULT, bytes) < 0;
        H5Dclose(set), H5Sclose(space), H5Sclose(memory);
    }
    return H5Fclose(file) < 0 || failed;
}

static const char *load(const char *verb, const char *path) {
    static char found[4];
    strcpy(found, "---");
    if (*verb == 'p') {
        FILE *file = fopen(path, "r");
        if (!file) return "missing";
        for (int n = 0; n < 3; n++)
            if (fseek(file, n * ranks * each, SEEK_SET) || (fread(found + n, 1, 1, file) != 1 && ferror(file))) return "refused";
        fclose(file);
    } else if (*verb == 'h') {
        hid_t list = parallel(), file = H5Fopen(path, H5F_ACC_RDONLY, list), set;
        if (file < 0) return "refused";
        for (int n = 0; n < 3; n++)
            if ((set = H5Dopen(file, (char[]){'0' + n, 0}, H5P_DEFAULT)) >= 0)
                H5Dread(set, H5T_NATIVE_CHAR, H5S_ALL, H5S_ALL, H5P_DEFAULT, bytes), found[n] = *bytes, H5Dclose(set);
        H5Fclose(file), H5Pclose(list);
    } else {
        MPI_File file;
        int class = MPI_File_open(MPI_COMM_WORLD, path, MPI_MODE_RDONLY, MPI_INFO_NULL, &file);
        if (class) return MPI_Error_class(class, &class), class == MPI_ERR_NO_SUCH_FILE ? "missing" : "refused";
        for (int n = 0; n < 3; n++) MPI_File_read_at(file, n * ranks * each, found + n, 1, MPI_BYTE, MPI_STATUS_IGNORE);
        MPI_File_close(&file);
    }
    return found;
}

static const sigset_t *only(int number) {
    static sigset_t set;
    sigemptyset(&set), sigaddset(&set, number);
    return &set;
}

int main(int count, char **steps) {
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    each = atol(getenv("FIELD") ?: "4096");
    bytes = malloc(each * ranks);
    for (int i = 1; i < count; i++) {
        char *verb = strtok(steps[i], ":"), *path = strtok(NULL, ":"), *word = strtok(NULL, ":"), *number = strtok(NULL, ":");
        int failed = 0, n = number ? atoi(number) : 0;
#define IS(name) (strcmp(verb, name) == 0)
        if (IS("save") || IS("half")) failed = save(path, *word, 0, IS("save") ? 3 : 1, 1);
        else if (IS("reopen")) failed = save(path, 0, 0, 0, 0);
        else if (IS("field")) failed = save(path, *word, n, n + 1, 0);
        else if (IS("h5save") || IS("h5half") || IS("h5field")) failed = h5save(path, *word, n, IS("h5save") ? 3 : n + 1);
        else if (IS("read") || IS("plain") || IS("h5read")) say(verb, load(verb, path));
        else if (IS("look")) say(verb, access(path, F_OK) ? "missing" : "there");
        else if (IS("kill")) raise(SIGKILL);
        else if (IS("exit")) return MPI_Finalize(), atoi(path);
        else if (IS("stop")) exit(0);
        else if (IS("block")) signal(SIGUSR1, _exit), sigprocmask(SIG_BLOCK, only(SIGUSR1), NULL);
        else if (IS("signal")) signal(SIGUSR1, _exit), raise(SIGUSR1);
        else if (IS("_exit")) _exit(atoi(path));
        else if (IS("lastexit")) return MPI_Finalize(), rank == ranks - 1;
        else if (IS("abort")) MPI_Abort(MPI_COMM_WORLD, 1);
        else if (rank == 0 && IS("delete")) failed = MPI_File_delete(path, MPI_INFO_NULL);
        else if (rank == 0 && IS("unlink")) failed = unlink(path);
        else if (rank == 0 && IS("rename")) failed = rename(path, word);
        else if (rank == 0 && IS("mkdir")) failed = mkdir(path, 0777);
        else if (rank == 0 && IS("rmdir")) failed = rmdir(path);
        else if (rank == 0 && IS("sh")) failed = system(path);
        if (failed) say(verb, "failed");
        MPI_Barrier(MPI_COMM_WORLD);
    }
    return MPI_Finalize();
}
