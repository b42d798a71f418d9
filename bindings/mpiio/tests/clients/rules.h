/* What the clients share that check MPI's rules. Each takes the prefix for its paths. */
#include "check.h"

#include <stdlib.h>

#define FAILS(call, class) CHECK((call) == MPI_ERR_##class)
#define WORLD MPI_COMM_WORLD
#define IGNORED MPI_STATUS_IGNORE
enum { NEW = MPI_MODE_CREATE | MPI_MODE_RDWR };

static const char *prefix;

static inline int try_open(const char *name, int mode, MPI_File *file) {
    char path[4096];
    snprintf(path, sizeof path, "%s%s", prefix, name);
    return MPI_File_open(WORLD, path, mode, MPI_INFO_NULL, file);
}

static inline MPI_File open_file(const char *name, int mode) {
    MPI_File file;
    OK(try_open(name, mode, &file));
    return file;
}

static inline int view(MPI_File file, MPI_Offset displacement, MPI_Datatype unit, MPI_Datatype tile) {
    return MPI_File_set_view(file, displacement, unit, tile, "native", MPI_INFO_NULL);
}

static inline void share_writes(MPI_File file) {
    OK(MPI_File_sync(file) || MPI_Barrier(WORLD) || MPI_File_sync(file));
}

static inline MPI_Datatype committed(MPI_Datatype type) {
    OK(MPI_Type_commit(&type));
    return type;
}

static inline int count_of(MPI_Status *status, MPI_Datatype type) {
    int count;
    OK(MPI_Get_count(status, type, &count));
    return count;
}
