/* A plug-in whose constructor waits for a thread that registers an exit handler. With -DPROGRAM, this is a program that loads a plug-in. */
#include <dlfcn.h>
#include <pthread.h>
#include <stdlib.h>

#ifdef PROGRAM
int main(int count, char **words) {
    return !dlopen(words[1], RTLD_NOW);
}
#else
static void tidy_up(void) {}

static void *prepare(void *unused) {
    atexit(tidy_up);
    return NULL;
}

__attribute__((constructor)) static void start(void) {
    pthread_t thread;
    pthread_create(&thread, NULL, prepare, NULL);
    pthread_join(thread, NULL);
}
#endif
