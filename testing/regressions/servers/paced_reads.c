/* Plays a server's healthy disk that takes one large read at a time, at $PACED_MB_A_SECOND, while the file $PACED_WHILE exists.
 * $PACED_READ_MB_A_SECOND gives reads another rate than writes. It makes the file $PACED_BEGUN at the first. */
#include "operations.h"

#include <pthread.h>
#include <time.h>

long fault(struct operation *op) {
    static pthread_mutex_t queue = PTHREAD_MUTEX_INITIALIZER;
    static double busy_until;
    if (!server_id || !is(op, "read") || length_of(op) < 1 << 18 || !is_on(op, "*/data/server-*") || is_on(op, "*/catalog.?")) return perform(op);
    if (!has_flag("PACED_WHILE")) return perform(op);
    fire("a paced read", path_of(op));
    close(open(getenv("PACED_BEGUN"), O_CREAT | O_WRONLY, 0644));
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    double now = time.tv_sec + time.tv_nsec / 1e9;
    pthread_mutex_lock(&queue);
    busy_until = (busy_until > now ? busy_until : now) + length_of(op) / 1e6 / atof(getenv("PACED_READ_MB_A_SECOND") ?: getenv("PACED_MB_A_SECOND"));
    double wait = busy_until - now;
    pthread_mutex_unlock(&queue);
    usleep(wait * 1e6);
    return perform(op);
}
