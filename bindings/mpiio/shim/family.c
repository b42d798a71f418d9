/* The processes that MPI_Comm_spawn starts share their parent's drafts of ordinary paths.
 *
 * That is safe where the death of any process ends them all, as under Open MPI's launcher. Only Open
 * MPI can be asked to give them a variable, too. Stored files go by each launch's own name. */
#include "shim.h"

#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define VARIABLE "SHEAF_PARENT_JOB"

static uint64_t inherited_name;

void enter_family(void) {
    MPI_Comm parent;
    PMPI_Comm_get_parent(&parent);
    if (parent != MPI_COMM_NULL) inherited_name = strtoull(getenv(VARIABLE) ?: "", NULL, 10);
}

uint64_t family_name(MPI_Comm comm) {
    uint64_t name = inherited_name;
    PMPI_Allreduce(MPI_IN_PLACE, &name, 1, MPI_INT64_T, MPI_MAX, comm);
    return name ?: job_name(comm);
}

#ifdef OPEN_MPI
/* A copy of `given` that also passes the name on, if there is one and it fits. */
static MPI_Info with_name(MPI_Info given) {
    MPI_Info info;
    if (given == MPI_INFO_NULL) PMPI_Info_create(&info);
    else PMPI_Info_dup(given, &info);
    char settings[2 * MPI_MAX_INFO_VAL] = "";
    int has_any;
    PMPI_Info_get(info, "env", MPI_MAX_INFO_VAL, settings, &has_any);
    sprintf(settings + strlen(settings), "%s" VARIABLE "=%" PRIu64, has_any ? "\n" : "",
            family_name(MPI_COMM_SELF));
    if (strlen(settings) < MPI_MAX_INFO_VAL - 1) PMPI_Info_set(info, "env", settings);
    return info;
}

/* The hints of the other ranks mean nothing, and need not be valid. */
static bool is_root(MPI_Comm comm, int root) {
    int rank = MPI_UNDEFINED;
    if (comm != MPI_COMM_NULL) PMPI_Comm_rank(comm, &rank);
    return rank == root;
}

EXPORT(Comm_spawn, (const char *command, char *words[], int most, MPI_Info info, int root,
                    MPI_Comm comm, MPI_Comm *workers, int codes[])) {
    bool adds_name = is_root(comm, root);
    if (adds_name) info = with_name(info);
    int code = NATIVE(Comm_spawn)(command, words, most, info, root, comm, workers, codes);
    if (adds_name) PMPI_Info_free(&info);
    return code;
}

EXPORT(Comm_spawn_multiple,
       (int count, char *commands[], char **words[], const int most[], const MPI_Info given[],
        int root, MPI_Comm comm, MPI_Comm *workers, int codes[])) {
    MPI_Info *infos = is_root(comm, root) && given && count > 0 ? calloc(count, sizeof *infos) : NULL;
    for (int i = 0; infos && i < count; i++) infos[i] = with_name(given[i]);
    int code = NATIVE(Comm_spawn_multiple)(count, commands, words, most, infos ?: given, root, comm,
                                           workers, codes);
    for (int i = 0; infos && i < count; i++) PMPI_Info_free(&infos[i]);
    free(infos);
    return code;
}
#endif
