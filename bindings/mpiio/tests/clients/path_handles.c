/* Several handles on one file under SHEAF_PATHS, which is the current directory. */
#include "check.h"
#include <glob.h>
#include <sys/stat.h>
#include <unistd.h>

#define WORLD MPI_COMM_WORLD
enum { CREATE = MPI_MODE_CREATE | MPI_MODE_RDWR, MIB = 1 << 20 };

static int class_of(int code) {
    MPI_Error_class(code, &code);
    return code;
}

static MPI_File opened(MPI_Comm comm, const char *path, int mode) {
    MPI_File file;
    OK(MPI_File_open(comm, path, mode, MPI_INFO_NULL, &file));
    return file;
}

static void put(MPI_File file, MPI_Offset offset, int value) {
    OK(MPI_File_write_at(file, offset, &value, 1, MPI_INT, MPI_STATUS_IGNORE));
}

static int get(MPI_File file, MPI_Offset offset) {
    int value = -1;
    OK(MPI_File_read_at(file, offset, &value, 1, MPI_INT, MPI_STATUS_IGNORE));
    return value;
}

/* As another program would see it. */
static int peek(const char *path, long offset) {
    int value = -1;
    FILE *file = fopen(path, "r");
    if (file && !fseek(file, offset, SEEK_SET) && fread(&value, sizeof value, 1, file) != 1) value = -1;
    if (file) fclose(file);
    return value;
}

/* Nothing orders the opens and closes, so they meet drafts that are being made and committed. */
static void each_rank_opens_by_itself(void) {
    enum { TURNS = 12 };
    for (int turn = 0; turn < TURNS; turn++) {
        MPI_File file = opened(MPI_COMM_SELF, "each", CREATE);
        put(file, (turn * RANKS + rank) * 50000, turn * RANKS + rank + 1);
        OK(MPI_File_close(&file));
    }
    MPI_Barrier(WORLD);
    for (int at = 0; at < TURNS * RANKS; at++) CHECK(peek("each", at * 50000) == at + 1);
}

static void the_first_close_commits_and_the_others_write_in_place(void) {
    MPI_File file = opened(MPI_COMM_SELF, "last", CREATE);
    MPI_Barrier(WORLD);
    CHECK(access("last", F_OK) != 0);
    for (int turn = 0; turn < RANKS; turn++) {
        MPI_Barrier(WORLD);
        if (turn == rank) put(file, 4 * rank, rank + 1);
        if (turn == rank) OK(MPI_File_close(&file));
        MPI_Barrier(WORLD);
        for (int at = 0; at <= turn; at++) CHECK(peek("last", 4 * at) == at + 1);
    }
}

/* As VTK's writers do. The descriptor is rank 0's, which need not be among those that open. */
static void a_descriptor_that_was_open_before_still_works(MPI_Comm comm, int opens) {
    FILE *plain = rank == 0 ? fopen("kept", "w") : NULL;
    if (plain) CHECK(fwrite(&(int){1}, 4, 1, plain) == 1 && !fflush(plain));
    MPI_Barrier(WORLD);
    for (int turn = 0; turn < 2 && opens; turn++) {
        MPI_File file = opened(comm, "kept", MPI_MODE_WRONLY);
        put(file, 4 + 4 * rank, 2);
        OK(MPI_File_close(&file));
    }
    MPI_Barrier(WORLD);
    if (plain) CHECK(!fseek(plain, 0, SEEK_END) && fwrite(&(int){3}, 4, 1, plain) == 1 && !fclose(plain));
    MPI_Barrier(WORLD);
    CHECK(peek("kept", 0) == 1 && peek("kept", 4 * RANKS) == 2 && peek("kept", 4 * RANKS + 4) == 3);
    MPI_Barrier(WORLD);
}

/* The header's handle is never closed. */
static void a_handle_that_stays_open_holds_up_no_commit(void) {
    if (rank == 0) put(opened(MPI_COMM_SELF, "header", CREATE), 0, 9);
    MPI_Barrier(WORLD);
    MPI_File file = opened(WORLD, "header", CREATE);
    put(file, 4 + 4 * rank, rank);
    OK(MPI_File_close(&file));
    CHECK(peek("header", 0) == 9 && peek("header", 4 * RANKS) == RANKS - 1);
}

/* Neither MPI syncs a handle that only reads. */
static void sync_barrier_sync(MPI_File file) {
    int mode;
    OK(MPI_File_get_amode(file, &mode));
    if (mode != MPI_MODE_RDONLY) OK(MPI_File_sync(file));
    MPI_Barrier(WORLD);
    if (mode != MPI_MODE_RDONLY) OK(MPI_File_sync(file));
}

static void other_handles_see_synced_writes(void) {
    MPI_File file = opened(WORLD, "seen", CREATE);
    put(file, rank * MIB, 7);
    OK(MPI_File_close(&file));
    /* Rank 1 opens before there is a draft, 2 and 3 after. */
    if (rank == 1) file = opened(MPI_COMM_SELF, "seen", MPI_MODE_RDONLY);
    if (rank == 1) CHECK(get(file, 0) == 7);
    MPI_Barrier(WORLD);
    if (rank == 0) file = opened(MPI_COMM_SELF, "seen", MPI_MODE_RDWR);
    MPI_Barrier(WORLD);
    if (rank > 1) file = opened(MPI_COMM_SELF, "seen", rank == 2 ? MPI_MODE_RDWR : MPI_MODE_RDONLY);
    for (int turn = 0; turn < 3; turn++) {
        if (rank == 0) put(file, turn * 2 * MIB, 8 + turn);
        sync_barrier_sync(file);
        CHECK(get(file, turn * 2 * MIB) == 8 + turn && get(file, MIB) == 7);
        /* Rank 1 had the file open, so it is written in place. */
        glob_t copies;
        OK(glob("sheaf-incomplete/seen.*.previous", 0, NULL, &copies));
        CHECK(copies.gl_pathc == 1 && peek(copies.gl_pathv[0], 0) == 7);
        globfree(&copies);
        MPI_Barrier(WORLD);
    }
    OK(MPI_File_close(&file));
    MPI_Barrier(WORLD);
    CHECK(peek("seen", 0) == 8 && peek("seen", 3 * MIB) == 7 && peek("seen", 4 * MIB) == 10);
}

static void modes_and_deleting(void) {
    MPI_File file, other;
    CHECK(class_of(MPI_File_open(WORLD, "gone", MPI_MODE_RDWR, MPI_INFO_NULL, &file)) == MPI_ERR_NO_SUCH_FILE);
    CHECK(class_of(MPI_File_open(WORLD, "no/gone", CREATE, MPI_INFO_NULL, &file)) == MPI_ERR_NO_SUCH_FILE);
    CHECK(class_of(MPI_File_delete("gone", MPI_INFO_NULL)) == MPI_ERR_NO_SUCH_FILE);
    MPI_Barrier(WORLD);
    file = opened(WORLD, "gone", CREATE | MPI_MODE_EXCL);
    CHECK(class_of(MPI_File_open(WORLD, "gone", CREATE | MPI_MODE_EXCL, MPI_INFO_NULL, &other)) == MPI_ERR_FILE_EXISTS);
    put(file, 0, 1);
    if (rank == 3) OK(MPI_File_delete("gone", MPI_INFO_NULL));
    OK(MPI_File_close(&file));
    CHECK(access("gone", F_OK) != 0);
    file = opened(WORLD, "gone", CREATE);
    OK(MPI_File_close(&file));
    file = opened(WORLD, "gone", CREATE | MPI_MODE_DELETE_ON_CLOSE);
    put(file, 0, 1);
    OK(MPI_File_close(&file));
    CHECK(access("gone", F_OK) != 0);
}

static void deleting_a_link_leaves_its_target(void) {
    if (rank == 0) OK(symlink("seen", "link"));
    MPI_Barrier(WORLD);
    MPI_File file = opened(WORLD, "link", MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE);
    put(file, 4, 5);
    OK(MPI_File_close(&file));
    CHECK(access("link", F_OK) != 0 && peek("seen", 4) == 5);
    MPI_Barrier(WORLD);
}

/* With this hint ROMIO opens the file on most ranks only when they first need it. */
static void a_rank_may_open_after_another_handle_has_committed(void) {
    MPI_Info info;
    MPI_File file, own;
    MPI_Offset size;
    MPI_Info_create(&info);
    MPI_Info_set(info, "romio_no_indep_rw", "true");
    OK(MPI_File_open(WORLD, "deferred", CREATE, info, &file));
    if (rank == 0) put(own = opened(MPI_COMM_SELF, "deferred", CREATE), 0, 1);
    if (rank == 0) OK(MPI_File_close(&own));
    MPI_Barrier(WORLD);
    OK(MPI_File_get_size(file, &size) || size != 4 || MPI_File_close(&file));
}

static void a_size_that_is_refused_harms_nothing(void) {
    MPI_File file = opened(WORLD, "seen", MPI_MODE_RDWR);
    CHECK(MPI_File_set_size(file, -1) != MPI_SUCCESS);
    OK(MPI_File_close(&file));
    CHECK(peek("seen", 4 * MIB) == 10);
}

static void an_open_that_changes_nothing_leaves_the_very_file(void) {
    struct stat before, after;
    OK(stat("seen", &before));
    MPI_File file = opened(WORLD, "seen", MPI_MODE_RDWR);
    OK(MPI_File_set_size(file, before.st_size));
    CHECK(get(file, 0) == 8);
    OK(MPI_File_close(&file));
    OK(stat("seen", &after));
    CHECK(before.st_ino == after.st_ino);
}

int main(void) {
    begin();
    each_rank_opens_by_itself();
    the_first_close_commits_and_the_others_write_in_place();
    a_descriptor_that_was_open_before_still_works(WORLD, 1);
    a_descriptor_that_was_open_before_still_works(MPI_COMM_SELF, 1);
    a_descriptor_that_was_open_before_still_works(MPI_COMM_SELF, rank > 0);
    a_handle_that_stays_open_holds_up_no_commit();
    other_handles_see_synced_writes();
    modes_and_deleting();
    deleting_a_link_leaves_its_target();
    a_rank_may_open_after_another_handle_has_committed();
    a_size_that_is_refused_harms_nothing();
    an_open_that_changes_nothing_leaves_the_very_file();
    return MPI_Finalize();
}
