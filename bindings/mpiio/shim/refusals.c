/* The opens of Sheaf's files that are refused, since they could lead to a wrong restart or a wrong read. */
#include "shim.h"

#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>

/* The files of which this process has given a save up, in a close that returned no error. The program may take that
 * save for committed, and would then take what it finds in the file for that save. The job's other processes go by
 * a note beside the file, or in the store. This list holds even if there was no room for that. */
static struct given_up {
    uint64_t identity;
    struct given_up *next;
} *given_up;
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;

/* The list's pointer to this file, or else the null pointer at the list's end. The caller holds the lock. */
static struct given_up **link_to(uint64_t identity) {
    struct given_up **link = &given_up;
    while (*link && (*link)->identity != identity) link = &(*link)->next;
    return link;
}

void set_given_up(uint64_t identity, bool is_so) {
    pthread_mutex_lock(&lock);
    struct given_up **link = link_to(identity), *found = *link;
    if (is_so && !found) {
        *link = allocate(sizeof **link);
        (*link)->identity = identity;
    } else if (!is_so && found) {
        *link = found->next;
        free(found);
    }
    pthread_mutex_unlock(&lock);
}

static bool is_given_up(uint64_t identity) {
    pthread_mutex_lock(&lock);
    bool is_so = *link_to(identity);
    pthread_mutex_unlock(&lock);
    return is_so;
}

/* HDF5's subfiling driver opens only a stub through MPI-IO. It writes the data by itself, to files that it names after
 * the inode at the stub's path. So no draft or copy can protect them, and a stored stub would lead to none. */
static bool is_unfit_for_subfiling(const struct file *file) {
    /* The function has had two names. */
    static struct function opening[] = {{.name = "H5_open_subfiling_stub_file"}, {.name = "H5FD__subfiling_open_stub_file"}};
    bool only_reads_path = file->route.kind == ORDINARY && file->mode & MPI_MODE_RDONLY;
    return !only_reads_path && is_within_any(opening, COUNT_OF(opening));
}

int check_open(const struct file *file, MPI_Comm comm, const char *path) {
    const char *hidden = file->mode & MPI_MODE_RDONLY ? NULL : find_hidden_library(file->opener);
    /* PnetCDF's second handle belongs to an open that has been let through. */
    bool needs_last_save = !file->starts_afresh && !file->is_for_independent_mode;
    /* For each reason, the lowest rank that has it. That one prints it. */
    enum { HIDDEN, SUBFILING, GIVEN_UP, REASONS };
    int rank = file->ranks.rank, none = file->ranks.size;
    int first[REASONS] = {[HIDDEN] = hidden ? rank : none,
                          [SUBFILING] = is_unfit_for_subfiling(file) ? rank : none,
                          [GIVEN_UP] = needs_last_save && is_given_up(file->identity) ? rank : none};
    PMPI_Allreduce(MPI_IN_PLACE, first, REASONS, MPI_INT, MPI_MIN, comm);
    if (first[HIDDEN] == rank)
        fprintf(stderr, "sheaf: cannot open %s for writing: the program has a static %s and has been stripped, so its "
                        "unfinished saves cannot be told from whole ones. Keep its symbols, or link %s dynamically\n",
                path, hidden, hidden);
    if (first[SUBFILING] == rank)
        fprintf(stderr, "sheaf: cannot open %s: HDF5's subfiling driver does not write through MPI-IO, so a crash could "
                        "tear it. Use H5Pset_fapl_mpio, or take the file out of Sheaf's settings\n", path);
    if (first[HIDDEN] != none || first[SUBFILING] != none) return MPI_ERR_UNSUPPORTED_OPERATION;
    if (first[GIVEN_UP] == rank)
        fprintf(stderr, "sheaf: cannot open %s: this job has left its last save of it unfinished. Save it anew, and "
                        "close it with H5Fclose, nc_close or ncmpi_close\n", path);
    return first[GIVEN_UP] != none ? MPI_ERR_IO : MPI_SUCCESS;
}
