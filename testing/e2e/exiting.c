/* exiting WHEN: joins, and saves, reads and leaves only while the program or a thread is ending. */

#include <assert.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "sheaf.h"

/* What C++ calls to have a thread_local object destroyed. */
extern int __cxa_thread_atexit_impl(void (*)(void *), void *, void *);
extern void *__dso_handle;

static sheaf_job *job;
static const char *when;

/* A failure is logged, and logging has thread-local state of its own. */
static void fail_a_call(void) {
    assert(sheaf_write_all(job, when, 0, 0, NULL, 0, NULL) == SHEAF_INVALID);
}

static void finish(void) {
    char mine = 'a' + sheaf_rank(job), found = 0;
    sheaf_piece piece = {sheaf_rank(job), 1};
    uint64_t size = sheaf_size(job), newest = 0;
    fail_a_call();
    assert(*sheaf_last_error());
    assert(sheaf_write_all(job, when, 1, size, &piece, 1, &mine) == SHEAF_OK);
    assert(sheaf_begin_write(job, when, 2, size, &piece, 1, &mine, SHEAF_LEND) == SHEAF_OK);
    assert(sheaf_wait(job) == SHEAF_OK);
    assert(sheaf_leave(job) == SHEAF_OK);
    assert(sheaf_join(&job) == SHEAF_OK);
    assert(sheaf_read_all(job, when, &newest, &piece, 1, &found) == SHEAF_OK);
    assert(newest == 2 && found == mine && sheaf_leave(job) == SHEAF_OK);
    puts("saved");
}

static void finish_as_destructor(void *value __attribute__((unused))) {
    finish();
}

__attribute__((destructor)) static void finish_at_unloading(void) {
    if (!strcmp(when, "destructor")) finish();
}

/* Thread-local destructors run in the reverse of the order in which they were registered. */
static void *run_thread(void *unused) {
    pthread_key_t key;
    if (!strcmp(when, "last-thread-local"))
        __cxa_thread_atexit_impl(finish_as_destructor, NULL, &__dso_handle);
    assert(sheaf_join(&job) == SHEAF_OK);
    if (!strcmp(when, "thread-local"))
        __cxa_thread_atexit_impl(finish_as_destructor, NULL, &__dso_handle);
    if (!strcmp(when, "thread-key"))
        assert(!pthread_key_create(&key, finish_as_destructor) && !pthread_setspecific(key, job));
    if (!strcmp(when, "atexit")) atexit(finish);
    fail_a_call();
    return unused;
}

int main(int count, char **arguments) {
    pthread_t thread;
    assert(count == 2);
    when = arguments[1];
    if (!strstr(when, "thread")) return run_thread(NULL) != NULL;
    return pthread_create(&thread, NULL, run_thread, NULL) || pthread_join(thread, NULL);
}
