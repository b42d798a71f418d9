/* endings HOW TEXT: rank r writes TEXT[r] to sheaf:state, and the program ends in some way. */
#include "check.h"
#include <stdlib.h>

static MPI_File file = MPI_FILE_NULL, other;
static const char *how, *text;

static int is(const char *way) {
    return strcmp(how, way) == 0;
}

static void open_file(void) {
    OK(MPI_File_open(MPI_COMM_WORLD, "sheaf:state", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL,
                     &file));
}

static void write_alone(void) {
    OK(MPI_File_write_at(file, rank, text + rank, 1, MPI_BYTE, MPI_STATUS_IGNORE));
}

static void write_together(void) {
    OK(MPI_File_write_at_all(file, rank, text + rank, 1, MPI_BYTE, MPI_STATUS_IGNORE));
}

static void close_file(void) {
    OK(MPI_File_close(&file));
}

static void close_and_finalize(void) {
    write_alone();
    close_file();
    OK(MPI_Finalize());
}

static void reopen_and_finalize(void) {
    close_file();
    open_file();
    write_together();
    close_and_finalize();
}

static void finalize(void) {
    OK(MPI_Finalize());
}

__attribute__((destructor)) static void at_unloading(void) {
    if (is("destructor")) close_and_finalize();
}

/* Libraries clean up like this, and MPI_Finalize calls them before it does anything else. */
static int close_as_attribute(MPI_Comm comm, int key, void *value, void *state) {
    write_alone();
    close_file();
    return MPI_SUCCESS;
}

int main(int count, char **arguments) {
    int key;
    how = arguments[1], text = arguments[2];
    begin();
    if (is("attribute")) {
        OK(MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, close_as_attribute, &key, NULL));
        OK(MPI_Comm_set_attr(MPI_COMM_SELF, key, NULL));
    }
    open_file();
    if (is("destructor")) return 0;
    if (is("atexit")) return atexit(close_and_finalize);
    if (is("atexit-reopen")) return atexit(reopen_and_finalize);

    /* A second handle on the same writes, which is never closed either. */
    OK(MPI_File_open(MPI_COMM_SELF, "sheaf:state", MPI_MODE_RDWR, MPI_INFO_NULL, &other));
    write_alone();
    OK(MPI_File_sync(file));
    if (is("atexit-finalize")) return atexit(finalize);
    if (is("late-close")) atexit(close_file);
    if (is("unsynced-together")) write_together();
    if (is("unsynced-alone") && rank == RANKS - 1) write_alone();
    if (is("unsynced-size")) OK(MPI_File_set_size(file, 0));
    return MPI_Finalize();
}
