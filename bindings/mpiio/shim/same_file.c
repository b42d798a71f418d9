/* MPI wants all the ranks of an open to name one file. Both MPIs let each rank have a file of its own all the same.
 * Sheaf routes an open by rank zero's path, and would give that rank's file to all. */
#include "same_file.h"

#include <limits.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static bool is_same_on_all(MPI_Comm comm, uint64_t value) {
    /* The largest complement is that of the least value. */
    int64_t most[] = {value, ~value};
    PMPI_Allreduce(MPI_IN_PLACE, most, COUNT_OF(most), MPI_INT64_T, MPI_MAX, comm);
    return most[0] == ~most[1];
}

static bool is_so_on_any(MPI_Comm comm, int is_so) {
    PMPI_Allreduce(MPI_IN_PLACE, &is_so, 1, MPI_INT, MPI_LOR, comm);
    return is_so;
}

/* A hash of the path and of the directory at which it starts. It costs no request to a file server. */
static uint64_t spelling_of(const char *path) {
    char directory[PATH_MAX];
    bool is_relative = !sheaf_name(path) && path[path_driver_length(path)] != '/';
    bool has_directory = is_relative && getcwd(directory, sizeof directory);
    return tally_of(path) + (has_directory ? 31 * tally_of(directory) : 0);
}

/* A hash of the file's name and its directory's inode. Each node may mount that elsewhere, and number the device differently. */
static uint64_t place_of(const char *path) {
    if (sheaf_name(path)) return spelling_of(path);
    char resolved[PATH_MAX];
    const char *bare = path + path_driver_length(path);
    if (!realpath(bare, resolved)) snprintf(resolved, sizeof resolved, "%s%s", bare[0] == '/' ? "" : "./", bare);
    /* If the directory is missing, the nearest one above it stands in. */
    for (int end = strlen(resolved); end > 0; end--) {
        if (resolved[end - 1] != '/') continue;
        char above[PATH_MAX];
        snprintf(above, sizeof above, "%.*s", end, resolved);
        struct stat directory;
        if (stat(above, &directory) == 0) return tally_of(resolved + end) + 31 * directory.st_ino;
    }
    return spelling_of(path);
}

/* A hash that is the same for all hard links of a file. */
static uint64_t linked_file_of(const char *path) {
    struct stat found;
    if (sheaf_name(path) || stat(path + path_driver_length(path), &found) != 0 || found.st_nlink < 2) return spelling_of(path);
    return found.st_ino + 31 * (found.st_mtim.tv_sec + 31 * (uint64_t)found.st_mtim.tv_nsec);
}

/* MPI itself opens an ordinary file for a reader, unless the job has a draft of it. */
static bool is_read_natively(const struct file *file, const char *path, const struct route *own) {
    char draft[4096];
    bool is_ordinary = own->kind != STORED && own->kind != REFUSED && file->route.kind != STORED;
    return is_ordinary && file->mode & MPI_MODE_RDONLY && !path_of_draft(path, job_name(MPI_COMM_SELF), draft);
}

bool would_mix_files_up(const struct file *file, MPI_Comm comm, const char *path) {
    if (file->ranks.size == 1 || is_same_on_all(comm, spelling_of(path))) return false;
    /* The store's open compares such names itself. */
    if (!is_so_on_any(comm, !sheaf_name(path))) return false;
    struct route own;
    find_route(path, &own);
    if (!is_so_on_any(comm, own.kind != LEFT_TO_MPI || file->route.kind != LEFT_TO_MPI)) return false;
    /* A rank that lacks the settings has no name in the store. */
    bool has_names = !is_so_on_any(comm, own.kind != STORED);
    if (has_names && is_same_on_all(comm, tally_of(own.name))) return false;
    if (is_same_on_all(comm, place_of(path)) || is_same_on_all(comm, linked_file_of(path))) return false;
    if (!is_so_on_any(comm, !is_read_natively(file, path, &own))) return false;

    if (file->ranks.rank == 0)
        fprintf(stderr, "sheaf: cannot open %s: other ranks of the same call name another file, or are in another directory. "
                        "Open a rank's own file on MPI_COMM_SELF\n", path);
    return true;
}
