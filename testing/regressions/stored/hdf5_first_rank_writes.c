/* hdf5_first_rank_writes FILE first|all   Makes groups with an attribute each, and then updates and reads those, with a small metadata cache.
 * With "first" only rank 0 writes metadata (H5AC_METADATA_WRITE_STRATEGY__PROCESS_0_ONLY), and then tells the others by MPI_Bcast.
 * A rank that reads a wrong value, or none, prints "wrong" and ends the job. */
#include <hdf5.h>
#include <stdio.h>
#include <string.h>

enum { GROUPS = 1000 };

static void check(int holds, const char *what, int group) {
    if (holds) return;
    printf("wrong %s of group %d\n", what, group), fflush(stdout);
    MPI_Abort(MPI_COMM_WORLD, 3);
}

static void expect(hid_t file, int group, int value, int next) {
    char name[20];
    int found = -1;
    sprintf(name, "g%d", group);
    hid_t handle = H5Gopen(file, name, H5P_DEFAULT), attribute = H5Aopen(handle, "a", H5P_DEFAULT);
    check(H5Aread(attribute, H5T_NATIVE_INT, &found) >= 0, "metadata", group);
    check(found == value, "value", group);
    if (next) H5Awrite(attribute, H5T_NATIVE_INT, &next);
    H5Aclose(attribute), H5Gclose(handle);
}

int main(int count, char **words) {
    MPI_Init(&count, &words);
    H5Eset_auto(H5E_DEFAULT, NULL, NULL);
    hid_t access = H5Pcreate(H5P_FILE_ACCESS), scalar = H5Screate(H5S_SCALAR);
    H5Pset_fapl_mpio(access, MPI_COMM_WORLD, MPI_INFO_NULL);
    H5AC_cache_config_t cache = {.version = H5AC__CURR_CACHE_CONFIG_VERSION};
    H5Pget_mdc_config(access, &cache);
    if (strcmp(words[2], "first") == 0) cache.metadata_write_strategy = H5AC_METADATA_WRITE_STRATEGY__PROCESS_0_ONLY;
    /* The default cache shows the same with 6,000 groups. */
    cache.set_initial_size = 1, cache.initial_size = cache.min_size = cache.max_size = 1 << 17, cache.dirty_bytes_threshold = 1 << 15;
    H5Pset_mdc_config(access, &cache);
    hid_t file = H5Fcreate(words[1], H5F_ACC_TRUNC, H5P_DEFAULT, access);
    for (int group = 0; group < GROUPS; group++) {
        char name[20];
        sprintf(name, "g%d", group);
        hid_t handle = H5Gcreate(file, name, H5P_DEFAULT, H5P_DEFAULT, H5P_DEFAULT);
        hid_t attribute = H5Acreate(handle, "a", H5T_NATIVE_INT, scalar, H5P_DEFAULT, H5P_DEFAULT);
        check(H5Awrite(attribute, H5T_NATIVE_INT, &(int){1}) >= 0, "metadata", group);
        H5Aclose(attribute), H5Gclose(handle);
    }
    for (int group = 0; group < GROUPS; group++) {
        expect(file, group, 1, 2);
        if (group % 250 == 249)
            for (int other = 0; other < GROUPS; other++) expect(file, other, other <= group ? 2 : 1, 0);
    }
    check(H5Fclose(file) >= 0, "close", 0);
    return MPI_Finalize();
}
