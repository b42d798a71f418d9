/* loader_and_messages [PLUG_IN]   One rank loads the plug-in, whose constructor waits for a thread that sends a message.
 * Without one it sends itself the reason why a library cannot be loaded, and prints what has come. With -DPLUG_IN, this is the plug-in. */
#include <dlfcn.h>
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>

static void *echo(void *text) {
    static char received[200];
    MPI_Sendrecv(text, strlen(text), MPI_CHAR, 0, 0, received, sizeof received - 1, MPI_CHAR, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE);
    return received;
}

#ifdef PLUG_IN
__attribute__((constructor)) static void start(void) {
    pthread_t thread;
    pthread_create(&thread, NULL, echo, "loaded");
    void *received;
    pthread_join(thread, &received);
    puts(received);
}
#else
int main(int count, char **words) {
    MPI_Init_thread(&count, &words, MPI_THREAD_MULTIPLE, &(int){0});
    if (!dlopen(count > 1 ? words[1] : "/missing.so", RTLD_NOW)) puts(echo(dlerror()));
    return MPI_Finalize();
}
#endif
