/* LD_PRELOAD: while the file $CRAWLING exists, the disk of `sheaf server --id 0` reads checkpoints' data at 8 MiB/s, one
 * request at a time. No read fails, and none hangs. With $ONLY_STRIPES_CRAWL it reads 4 MiB/s, but small reads do not wait. */
#include "operations.h"

#include <pthread.h>

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t served = PTHREAD_COND_INITIALIZER;
static unsigned long next_ticket, serving;

static void wait_for_the_disk(struct operation *op) {
    size_t bytes = length_of(op);
    bool only_stripes = getenv("ONLY_STRIPES_CRAWL");
    if (only_stripes && bytes < 65536) return;
    pthread_mutex_lock(&lock);
    for (unsigned long ticket = next_ticket++; ticket != serving;) pthread_cond_wait(&served, &lock);
    pthread_mutex_unlock(&lock);
    if (has_flag("CRAWLING")) {
        fire("a crawling read", path_of(op));
        usleep(bytes * 1000000 >> (only_stripes ? 22 : 23));
    }
    pthread_mutex_lock(&lock);
    serving++;
    pthread_cond_broadcast(&served);
    pthread_mutex_unlock(&lock);
}

long fault(struct operation *op) {
    if (server_id && !strcmp(server_id, "0") && is(op, "read") && is_on(op, "*.sealed*")) wait_for_the_disk(op);
    return perform(op);
}
