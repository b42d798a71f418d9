/* A coupled model: every third rank is the ice, and the rest are the ocean. Each component is a job
 * of its own, on its communicator or else by its name, and all ranks are in a third job as well. */
#include <sheaf_mpi.h>
#include <stdlib.h>
#include <string.h>

#define CHECK(holds) \
    if (!(holds)) fprintf(stderr, "line %d: %s\n", __LINE__, sheaf_last_error()), exit(1)

static void save(sheaf_job *job, const char *file, uint64_t number, int32_t value) {
    sheaf_piece mine = {4 * (uint64_t)sheaf_rank(job), 4};
    CHECK(!sheaf_write_all(job, file, number, 4 * (uint64_t)sheaf_size(job), &mine, 1, &value));
}

int main(int count, char **arguments) {
    int in_world, rank, size;
    MPI_Comm comm;
    MPI_Init(&count, &arguments);
    MPI_Comm_rank(MPI_COMM_WORLD, &in_world);
    MPI_Comm_split(MPI_COMM_WORLD, in_world % 3 == 0, -in_world, &comm);
    MPI_Comm_rank(comm, &rank);
    MPI_Comm_size(comm, &size);
    const char *name = in_world % 3 == 0 ? "ice" : "ocean";
    setenv("SHEAF_NODE", in_world < 3 ? "left" : "right", 1);

    sheaf_job *component, *world;
    CHECK(sheaf_join_as(NULL, 0, 1, &component) == SHEAF_INVALID);
    CHECK(sheaf_join_as(name, -1, 1, &component) == SHEAF_INVALID);
    CHECK(sheaf_join_as(name, 1, 1, &component) == SHEAF_INVALID && !component);
    if (strcmp(arguments[1], "by-name") == 0) {
        CHECK(!sheaf_join_as(name, rank, size, &component));
    } else {
        CHECK(!sheaf_join_comm(comm, &component));
    }
    CHECK(!sheaf_join(&world));

    /* The ocean saves twice as often. */
    for (int number = 1 + (name[0] == 'i'); number <= 2; number++)
        save(component, name, number, in_world);
    save(world, "world", 2, in_world);
    sheaf_leave(component);
    sheaf_leave(world);
    return MPI_Finalize();
}
