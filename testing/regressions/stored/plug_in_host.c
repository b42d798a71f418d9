/* plug_in_host PLUG_IN FILE HOW   Loads a plug-in, as an interpreter does, and calls its save(). */
#include <dlfcn.h>
#include <mpi.h>

int main(int count, char **words) {
    MPI_Init(&count, &words);
    void (*save)(const char *, const char *) = dlsym(dlopen(words[1], RTLD_NOW), "save");
    save(words[2], words[3]);
    return MPI_Finalize();
}
