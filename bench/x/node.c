/*
 * What one large node can save and restart, beside the limit: each rank moving its own buffer to a file of its own.
 *
 *   node RANKS MIB bound|free DIR [CONTENT]
 *
 * Each rank has MIB in rows of 8,136 bytes, dealt to the ranks in turn. With `bound`, rank r may use only the r-th
 * core, as under srun and mpiexec. The limit's files go in DIR, and Sheaf's where SHEAF_STORE or SHEAF_CLUSTER says.
 * The bytes are noise, or those of the file CONTENT over and over. Each round's are new, and all are checked.
 * With SHEAF_FORMAT=flat the ranks also write one shared file, in three plain ways. The best is that format's limit.
 * NODES=n deals the ranks to n node names. It prints GB/s: the median of five rounds after a first, and the worst.
 *
 *   cc -O2 -Iinclude node.c -Ltarget/release -lsheaf -Wl,-rpath,$PWD/target/release -pthread
 */
#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <sheaf.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { ROW = 8136, ROUNDS = 6, CHUNK = 8 << 20 };
enum step { OWN_WRITE, OWN_READ, SAVE, RESTART, SHARED_ROWS, SHARED_STRETCH, SHARED_MAPPED, STEPS };
static const char *const NAMES[STEPS] = {"own_write", "own_read", "save", "restart",
                                         "shared_rows", "shared_stretch", "shared_mapped"};

static struct {
    pthread_barrier_t barrier;
    double seconds[STEPS][ROUNDS], rc[STEPS][ROUNDS], sc[STEPS][ROUNDS]; int pids[256];
} *common;

static int rank, ranks;
static enum step steps;
static size_t rows, content_words;
static uint64_t *buffer;
static const uint64_t *content;

static double together(void) {
    struct timespec t;
    pthread_barrier_wait(&common->barrier);
    clock_gettime(CLOCK_MONOTONIC, &t);
    return t.tv_sec + t.tv_nsec / 1e9;
}

static double cpu(int pid){clockid_t c;struct timespec t;if(clock_getcpuclockid(pid,&c)||clock_gettime(c,&t))return 0;return t.tv_sec+t.tv_nsec/1e9;}
static double rcpu(void){double s=0;for(int i=0;i<ranks;i++)s+=cpu(common->pids[i]);return s;}
static double scpu(void){double s=0;char*p=getenv("SPIDS");for(int q;p&&(q=strtol(p,&p,10));)s+=cpu(q);return s;}
static uint64_t word(uint64_t index, int round) {
    if (content) return content[(index + round * 1000003ul) % content_words];
    uint64_t z = index + (round + 1) * 0x9E3779B97F4A7C15;
    z = (z ^ z >> 30) * 0xBF58476D1CE4E5B9;
    z = (z ^ z >> 27) * 0x94D049BB133111EB;
    return z ^ z >> 31;
}

/* Makes the buffer hold this round's bytes, and returns how many words that changed. */
static size_t make_equal(int round) {
    size_t changed = 0;
    uint64_t *at = buffer;
    for (size_t row = 0; row < rows; row++)
        for (size_t i = 0; i < ROW / 8; i++, at++) {
            uint64_t wanted = word((row * ranks + rank) * (ROW / 8) + i, round);
            changed += *at != wanted;
            *at = wanted;
        }
    return changed;
}

static void move_own(const char *path, int is_write) {
    int fd = open(path, is_write ? O_WRONLY | O_CREAT | O_EXCL : O_RDONLY, 0600);
    if (fd < 0) err(1, "%s", path);
    for (size_t done = 0, all = rows * ROW; done < all;) {
        char *at = (char *)buffer + done;
        size_t length = all - done < CHUNK ? all - done : CHUNK;
        ssize_t moved = is_write ? write(fd, at, length) : read(fd, at, length);
        if (moved <= 0) err(1, "%s", path);
        done += moved;
    }
    if ((is_write && fsync(fd)) || close(fd)) err(1, "%s", path);
}

/* A rank writes each row at its place; or one stretch, as after an exchange that cost nothing; or maps that stretch. */
static void write_shared(const char *path, enum step way) {
    size_t share = rows * ROW;
    int fd = open(path, O_RDWR | O_CREAT, 0600);
    if (fd < 0 || ftruncate(fd, share * ranks)) err(1, "%s", path);
    if (way == SHARED_MAPPED) {
        size_t in_page = share * rank % getpagesize();
        char *mapped = mmap(NULL, in_page + share, PROT_WRITE, MAP_SHARED, fd, share * rank - in_page);
        if (mapped == MAP_FAILED) err(1, "%s", path);
        memcpy(mapped + in_page, buffer, share);
        munmap(mapped, in_page + share);
    } else {
        size_t most = way == SHARED_ROWS ? ROW : CHUNK;
        for (size_t done = 0; done < share; done += most) {
            ssize_t length = share - done < most ? share - done : most;
            size_t offset = way == SHARED_ROWS ? done * ranks + rank * ROW : share * rank + done;
            if (pwrite(fd, (char *)buffer + done, length, offset) != length) err(1, "%s", path);
        }
    }
    if (fsync(fd) || close(fd)) err(1, "%s", path);
}

static void bind_to_one_core(void) {
    cpu_set_t allowed, one;
    sched_getaffinity(0, sizeof allowed, &allowed);
    int skip = rank % CPU_COUNT(&allowed), core = 0;
    while (!CPU_ISSET(core, &allowed) || skip--) core++;
    CPU_ZERO(&one);
    CPU_SET(core, &one);
    if (sched_setaffinity(0, sizeof one, &one)) err(1, "core %d", core);
}

static void be_a_rank(const char *dir) {
    char name[64], node[64], path[4200], shared[4200];
    snprintf(name, sizeof name, "node-%d", getppid());
    snprintf(node, sizeof node, "n%d", rank * atoi(getenv("NODES") ?: "1") / ranks);
    snprintf(path, sizeof path, "%s/own-%d-%d", dir, getppid(), rank);
    snprintf(shared, sizeof shared, "%s/shared-%d", dir, getppid());
    setenv("SHEAF_NODE", node, 1);
    sheaf_piece *pieces = malloc(rows * sizeof *pieces);
    buffer = calloc(rows, ROW);
    if (!pieces || !buffer) errx(1, "no memory");
    for (size_t row = 0; row < rows; row++) pieces[row] = (sheaf_piece){(row * ranks + rank) * ROW, ROW};

    sheaf_job *job; common->pids[rank]=getpid();
    if (sheaf_join_as(name, rank, ranks, &job)) errx(1, "%s", sheaf_last_error());
    for (int round = 0; round < ROUNDS; round++) {
        uint64_t number = round + 1;
        make_equal(getenv("NOSAVE")?0:round);
        for (enum step step = SAVE; step < steps; step++) {
            if(step==RESTART&&getenv("NOREAD"))continue;
 if(step==SAVE&&round&&getenv("NOSAVE"))continue; if(getenv("NOSAVE"))number=1;
            int is_read = step == OWN_READ || step == RESTART, status = SHEAF_OK;
            if (is_read) memset(buffer, 0xA5, rows * ROW);
            together(); double r0=rank?0:rcpu(), s0=rank?0:scpu(); double began = together();
            if (step == SAVE) status = sheaf_write_all(job, "node", number, rows * ranks * ROW, pieces, rows, buffer);
            else if (step == RESTART) status = sheaf_read_all(job, "node", &number, pieces, rows, buffer);
            else if (step >= SHARED_ROWS) write_shared(shared, step);
            else move_own(path, step == OWN_WRITE);
            if (status) errx(1, "%s", sheaf_last_error());
            double seconds = together() - began;
            if (!rank) {common->seconds[step][round] = seconds; common->rc[step][round]=rcpu()-r0; common->sc[step][round]=scpu()-s0;} together();
            if (is_read && make_equal(getenv("NOSAVE")?0:round)) errx(1, "WRONG BYTES after %s", NAMES[step]);
            if (step == OWN_READ) unlink(path);
            if (step >= SHARED_ROWS && !rank) unlink(shared);
        }
    }
    exit(sheaf_leave(job));
}

static int ascending(const void *a, const void *b) {
    return (*(const double *)a > *(const double *)b) - (*(const double *)a < *(const double *)b);
}

int main(int count, char **words) {
    if (count < 5) errx(2, "usage: node RANKS MIB bound|free DIR [CONTENT]");
    ranks = atoi(words[1]);
    steps = strcmp(getenv("SHEAF_FORMAT") ?: "", "flat") ? SHARED_ROWS : STEPS;
    rows = (strtoul(words[2], NULL, 10) << 20) / ROW;
    if (count > 5) {
        int fd = open(words[5], O_RDONLY);
        content_words = lseek(fd, 0, SEEK_END) / 8;
        content = mmap(NULL, content_words * 8, PROT_READ, MAP_PRIVATE, fd, 0);
        if (content == MAP_FAILED) err(1, "%s", words[5]);
    }
    common = mmap(NULL, sizeof *common, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    pthread_barrierattr_t between_processes;
    pthread_barrierattr_init(&between_processes);
    pthread_barrierattr_setpshared(&between_processes, PTHREAD_PROCESS_SHARED);
    pthread_barrier_init(&common->barrier, &between_processes, ranks);

    for (rank = 0; rank < ranks; rank++)
        if (!fork()) {
            prctl(PR_SET_PDEATHSIG, SIGKILL);
            if (!strcmp(words[3], "bound")) bind_to_one_core();
            be_a_rank(words[4]);
        }
    for (int status; wait(&status) > 0;)
        if (status) return 1;

    double gigabytes = rows * ranks * ROW / 1e9;
for(int step=SAVE;step<=RESTART;step++){ printf("%-7s",NAMES[step]); for(int r=0;r<ROUNDS;r++)printf(" %5.2f",gigabytes/common->seconds[step][r]);
 qsort(common->seconds[step]+1,5,8,ascending);qsort(common->rc[step]+1,5,8,ascending);qsort(common->sc[step]+1,5,8,ascending);
 printf(" | median %5.2f ranks %.2f servers %.2f s/GB (first %.2f %.2f)\n",gigabytes/common->seconds[step][3],common->rc[step][3]/gigabytes,common->sc[step][3]/gigabytes,common->rc[step][0]/gigabytes,common->sc[step][0]/gigabytes);}
}
