/* A random name for the job, by which its separate opens of a file find each other.
 *
 * It comes through MPI alone, so no dead job can have had it. A collective call on MPI_COMM_WORLD
 * would hang in a coupled run where only one program has loaded this library. So one is made only
 * when all ranks open a file together. Before that, the ranks that need the name elect one of
 * themselves to choose it, through MPI's name service.
 *
 * Under srun that service is never touched: asking it for a missing key crashes MPICH, and has Open MPI
 * print errors. There the step gives the name that an election would.
 *
 * Without either, such an open has no name, and no later open could find it. So the job gets
 * no name while one of those is open. */
#include "shim.h"

#include <inttypes.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>
#include <unistd.h>

/* The wait for a rank that is in the middle of an election. After it the job has no name. */
enum { POLL_MICROSECONDS = 2000, MOST_POLLS = 300000 };
/* In MPI_Init, the wait for a rank that may lack SHEAF_EVERY_RANK. After the first the job does
 * without the setting. The second is for a job with no name service, which then warns. It ends
 * after the third, which is the default of SHEAF_LATENESS. */
enum { ROLL_CALL_POLL_MICROSECONDS = 20000, ROLL_CALL_POLLS = 250 };
enum { WARNING_SECONDS = 20 };

/* Open MPI keeps a job's names apart if it is asked to. */
#ifdef OPEN_MPI
enum { HAS_PRIVATE_BOARD = true };
#else
enum { HAS_PRIVATE_BOARD = false };
#endif

static _Atomic uint64_t known_name;
static _Atomic bool has_met, has_won;
static bool is_board_usable = true, has_entered;
static uint64_t name_of_step;

/* How many of this process's opens have no name, or have yet to learn whether they get one. */
static int nameless_opens;
/* How many of its threads are in a meeting, to which they report that count. */
static int undecided_meetings;
/* How many are deleting a stored file without a name. */
static int nameless_deletions;
static pthread_mutex_t counts_lock = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t count_has_fallen = PTHREAD_COND_INITIALIZER;

uint64_t process_name(void) {
    static _Atomic uint64_t name;
    uint64_t drawn, none = 0;
    if (name) return name;
    while (getrandom(&drawn, sizeof drawn, 0) != sizeof drawn) continue;
    /* Never zero, and positive for MPI's signed maximum. */
    atomic_compare_exchange_strong(&name, &none, drawn >> 1 | 1);
    return name;
}

/* The name service, as numbers that are each written once, by one rank. Nothing more can be asked
 * of it: MPICH refuses a second value for a key, and Open MPI overwrites the first. */
struct board {
    MPI_Info scope;
    int ranks;
    bool has_failed;
};

enum subject {
    LEFT_HAS_COME, RIGHT_HAS_COME, WINNING_SIDE, NAME,
    ROLL_IS_CALLED, IS_HERE, ROLL_RESULT,
    HAS_ENTERED, HAS_LEFT, CENSUS_RESULT,
};
/* The results. */
enum { SOME = 1, ALL };

static void write_key(char key[64], const struct board *board, long match, enum subject subject) {
    snprintf(key, 64, "sheaf-%d-%ld-%d", board->ranks, match, subject);
}

static void post(struct board *board, long match, enum subject subject, uint64_t value) {
    char key[64], text[MPI_MAX_PORT_NAME];
    write_key(key, board, match, subject);
    snprintf(text, sizeof text, "%" PRIu64, value);
    if (!board->has_failed) board->has_failed = PMPI_Publish_name(key, board->scope, text);
}

static void withdraw(struct board *board, long match, enum subject subject) {
    char key[64];
    write_key(key, board, match, subject);
    PMPI_Unpublish_name(key, board->scope, "1");
}

/* Zero if nothing has been posted. */
static uint64_t look(struct board *board, long match, enum subject subject) {
    char key[64], text[MPI_MAX_PORT_NAME];
    write_key(key, board, match, subject);
    if (board->has_failed || PMPI_Lookup_name(key, board->scope, text) != MPI_SUCCESS) return 0;
    return strtoull(text, NULL, 10);
}

static uint64_t await(struct board *board, long match, enum subject subject) {
    for (int polls = 0; polls < MOST_POLLS && !board->has_failed; polls++) {
        uint64_t value = look(board, match, subject);
        if (value) return value;
        usleep(POLL_MICROSECONDS);
    }
    board->has_failed = true;
    return 0;
}

/* One match between two sides, either of which may never come. Each posts before it looks, so at
 * least one sees the other. If both do, the right side yields. */
static bool wins(struct board *board, long match, bool is_right) {
    enum { LEFT = 1, RIGHT };
    post(board, match, is_right ? RIGHT_HAS_COME : LEFT_HAS_COME, true);
    bool is_alone = !look(board, match, is_right ? LEFT_HAS_COME : RIGHT_HAS_COME);
    if (!is_right) return is_alone || await(board, match, WINNING_SIDE) == LEFT;
    post(board, match, WINNING_SIDE, is_alone ? RIGHT : LEFT);
    return is_alone;
}

/* A tournament on a binary heap whose leaves are the ranks. Its winner posts the name. */
static uint64_t elect(struct board *board, int rank) {
    long place = (long)board->ranks + rank;
    if (!look(board, 0, NAME)) {
        while (place > 1 && wins(board, place / 2, place % 2)) place /= 2;
        has_won = place == 1;
        if (has_won) post(board, 0, NAME, process_name());
    }
    return await(board, 0, NAME);
}

static MPI_Errhandler swap_handler(MPI_Comm comm, MPI_Errhandler handler) {
    MPI_Errhandler old;
    PMPI_Comm_get_errhandler(comm, &old);
    PMPI_Comm_set_errhandler(comm, handler);
    return old;
}

/* Runs `errand` for this rank, with MPI's errors returned. */
static uint64_t at_board(uint64_t errand(struct board *board, int rank)) {
    struct board board = {.has_failed = !is_board_usable};
    int rank;
    PMPI_Comm_rank(MPI_COMM_WORLD, &rank);
    PMPI_Comm_size(MPI_COMM_WORLD, &board.ranks);
    PMPI_Info_create(&board.scope);
    /* Open MPI's word for this job alone. */
    PMPI_Info_set(board.scope, "range", "nspace");

    /* A key that is missing is an error, which MPI 3 raises on the first and MPI 4 on the second. */
    MPI_Comm raisers[] = {MPI_COMM_WORLD, MPI_COMM_SELF};
    MPI_Errhandler handlers[2];
    for (int i = 0; i < 2; i++) handlers[i] = swap_handler(raisers[i], MPI_ERRORS_RETURN);
    uint64_t result = errand(&board, rank);
    for (int i = 0; i < 2; i++) {
        PMPI_Comm_set_errhandler(raisers[i], handlers[i]);
        PMPI_Errhandler_free(&handlers[i]);
    }
    PMPI_Info_free(&board.scope);
    return result;
}

static void hold_election(void) {
    uint64_t name = name_of_step ?: at_board(elect);
    if (name) known_name = name;
}

bool is_whole_job(MPI_Comm comm) {
    int likeness;
    PMPI_Comm_compare(comm, MPI_COMM_WORLD, &likeness);
    return likeness != MPI_UNEQUAL;
}

bool is_within_job(MPI_Comm comm) {
    MPI_Group ranks, job, strangers;
    int count;
    PMPI_Comm_group(comm, &ranks);
    PMPI_Comm_group(MPI_COMM_WORLD, &job);
    PMPI_Group_difference(ranks, job, &strangers);
    PMPI_Group_size(strangers, &count);
    if (count > 0) PMPI_Group_free(&strangers);
    PMPI_Group_free(&ranks);
    PMPI_Group_free(&job);
    return count == 0;
}

/* Within a job, all ranks that know a name know the same one. */
static uint64_t known_to_any(MPI_Comm comm) {
    uint64_t name = known_name;
    PMPI_Allreduce(MPI_IN_PLACE, &name, 1, MPI_INT64_T, MPI_MAX, comm);
    if (name && !known_name && is_within_job(comm)) known_name = name;
    return name;
}

static void count_nameless(int *calls, int change) {
    pthread_mutex_lock(&counts_lock);
    /* A meeting that has missed this call may be about to give the job a name. */
    while (change > 0 && undecided_meetings > 0) pthread_cond_wait(&count_has_fallen, &counts_lock);
    *calls += change;
    if (change < 0) pthread_cond_broadcast(&count_has_fallen);
    pthread_mutex_unlock(&counts_lock);
}

void count_nameless_open(int change) {
    count_nameless(&nameless_opens, change);
}

void count_nameless_deletion(int change) {
    count_nameless(&nameless_deletions, change);
}

/* Gives the job a name, unless any rank has an open without one. Other threads' opens wait for this,
 * so all ranks must be here already: one that was still to come might be waiting for such a thread. */
static void name_whole_job(MPI_Comm comm) {
    enum { KNOWN, PROPOSED, NAMELESS, COUNT };
    pthread_mutex_lock(&counts_lock);
    undecided_meetings++;
    /* What they delete is to be noted under the name. They make no collective call, so they end. */
    while (nameless_deletions > 0) pthread_cond_wait(&count_has_fallen, &counts_lock);
    uint64_t most[] = {[KNOWN] = known_name, [PROPOSED] = process_name(), [NAMELESS] = nameless_opens};
    pthread_mutex_unlock(&counts_lock);

    PMPI_Allreduce(MPI_IN_PLACE, most, COUNT, MPI_INT64_T, MPI_MAX, comm);

    uint64_t name = most[KNOWN];
    if (!name && !most[NAMELESS]) {
        int has_failed = core_note_under_name(most[PROPOSED]) != 0;
        PMPI_Allreduce(MPI_IN_PLACE, &has_failed, 1, MPI_INT, MPI_MAX, comm);
        /* Without a name no stored file can be written. The next meeting tries again. */
        if (!has_failed) name = most[PROPOSED];
    }

    pthread_mutex_lock(&counts_lock);
    if (name) known_name = name;
    undecided_meetings--;
    pthread_cond_broadcast(&count_has_fallen);
    pthread_mutex_unlock(&counts_lock);
}

/* No rank may skip this because it has met the others already: threads can open files at once, and
 * end in different orders on different ranks. */
void meet_whole_job(MPI_Comm comm) {
    if (!known_to_any(comm)) {
        name_whole_job(comm);
        path_name_readers(known_to_any(comm));
        /* No rank may begin a draft before every reader has its note. */
        PMPI_Allreduce(MPI_IN_PLACE, &(int){0}, 1, MPI_INT, MPI_MAX, comm);
    }
    has_met = true;
}

/* A name server that several jobs share has other jobs' names, and none can be told from our own.
 * MPICH's gives itself away, to every rank alike: it answers for a key that nobody has posted. */
static bool is_shared(struct board *board) {
    char text[MPI_MAX_PORT_NAME];
    return PMPI_Lookup_name("sheaf-never-posted", board->scope, text) == MPI_SUCCESS;
}

/* As a second guard, each rank posts a key of its own, which MPICH refuses if it is there already.
 * It does so whether or not it will open a file, since in the next job it may. */
static uint64_t claim_place(struct board *board, int rank) {
    if (is_shared(board)) return false;
    post(board, (long)board->ranks + rank, LEFT_HAS_COME, true);
    return !board->has_failed;
}

static bool comes_soon(struct board *board, long match, enum subject subject) {
    for (int polls = 0; polls < ROLL_CALL_POLLS && !board->has_failed; polls++) {
        if (look(board, match, subject)) return true;
        usleep(ROLL_CALL_POLL_MICROSECONDS);
    }
    return false;
}

/* Says whether every rank has come here. A rank answers for itself and for those below it in a heap,
 * and only once rank zero is known to be listening. So all that have answered learn one result. */
static uint64_t call_roll(struct board *board, int rank) {
    if (rank == 0) post(board, 0, ROLL_IS_CALLED, true);
    bool are_all_here = comes_soon(board, 0, ROLL_IS_CALLED);
    for (long below = 2L * rank + 1; below <= 2L * rank + 2 && below < board->ranks; below++)
        are_all_here = are_all_here && comes_soon(board, below, IS_HERE);
    if (rank == 0) post(board, 0, ROLL_RESULT, are_all_here ? ALL : SOME);
    else if (are_all_here) post(board, rank, IS_HERE, true);
    return are_all_here && await(board, 0, ROLL_RESULT) == ALL;
}

static uint64_t sign_in(struct board *board, int rank) {
    post(board, rank, HAS_ENTERED, true);
    return !board->has_failed;
}

/* Says whether every rank has signed in, and learns of that. Rank zero decides. A rank that does not find
 * it there says that it leaves, and looks again. So either rank zero sees that, or the rank waits after all. */
static uint64_t take_census(struct board *board, int rank) {
    if (rank == 0) {
        int found = 1;
        while (found < board->ranks && look(board, found, HAS_ENTERED) && !look(board, found, HAS_LEFT)) found++;
        post(board, 0, CENSUS_RESULT, found == board->ranks ? ALL : SOME);
        /* The others must not wait for a result that never comes. */
        if (board->has_failed) withdraw(board, 0, HAS_ENTERED);
        return found == board->ranks && !board->has_failed;
    }
    if (!look(board, 0, HAS_ENTERED)) {
        post(board, rank, HAS_LEFT, true);
        if (!look(board, 0, HAS_ENTERED)) return false;
    }
    /* While rank zero is signed in there is no limit, since MPI_Finalize itself waits for it. */
    enum { MOST_MISSES = 20 };
    for (int pause = 0, misses = 0; misses < MOST_MISSES; pause_in_mpi(&pause)) {
        uint64_t result = look(board, 0, CENSUS_RESULT);
        if (result) return result == ALL;
        misses = look(board, 0, HAS_ENTERED) ? 0 : misses + 1;
    }
    return false;
}

bool do_all_ranks_finalize_here(void) {
    return has_met || (has_entered && at_board(take_census));
}

bool has_taken_census(void) {
    return has_entered;
}

uint64_t step_name(void) {
    return name_of_step;
}

/* It counts its own pauses, so a job that was suspended does not give up. */
static void *end_job_unless_met(void *unused) {
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, NULL);
    double lateness = lateness_seconds();
    for (long tenths = 0; tenths < 10 * lateness; tenths++) {
        if (has_met) return unused;
        if (tenths == 10 * WARNING_SECONDS)
            fprintf(stderr, "sheaf: still waiting in MPI_Init for a rank that is late, or that lacks "
                            "Sheaf with SHEAF_EVERY_RANK=1\n");
        usleep(100000);
    }
    fprintf(stderr, "sheaf: ending the job, since only some of its ranks have Sheaf with "
                    "SHEAF_EVERY_RANK=1. Have the launcher set it for all, or for none\n");
    _exit(1);
}

typedef int create_group(MPI_Comm comm, MPI_Group ranks, int tag, MPI_Comm *made);

/* Open MPI's MPI_Comm_create_group sends plain messages, which a receive with MPI_ANY_TAG would take. That
 * matches no negative tag, which only the function beneath accepts. Null if there is none. */
#ifdef OPEN_MPI
enum { MEETING_TAG = -27182 };

static create_group *find_way_to_meet(void) {
    create_group *found = dlsym(RTLD_NEXT, "ompi_comm_create_group");
    if (!found) dlerror();
    return found;
}
#else
enum { MEETING_TAG = 27182 };
#define find_way_to_meet() PMPI_Comm_create_group
#endif

/* Unlike a collective call on MPI_COMM_WORLD, this cannot be taken for one of the program's by a rank
 * that lacks the setting. But it waits for that rank, and only the end of the process stops it. */
static void meet_without_board(int rank) {
    create_group *create = find_way_to_meet();
    if (!create) {
        if (rank == 0) fprintf(stderr, "sheaf: ignoring SHEAF_EVERY_RANK, which under this MPI needs a name service\n");
        return;
    }
    pthread_t timer;
    pthread_attr_t attributes;
    pthread_attr_init(&attributes);
    pthread_attr_setstacksize(&attributes, core_stack_size());
    if (pthread_create(&timer, &attributes, end_job_unless_met, NULL) == 0) pthread_detach(timer);
    pthread_attr_destroy(&attributes);
    MPI_Group ranks;
    MPI_Comm comm;
    PMPI_Comm_group(MPI_COMM_WORLD, &ranks);
    create(MPI_COMM_WORLD, ranks, MEETING_TAG, &comm);
    meet_whole_job(comm);
    PMPI_Comm_free(&comm);
    PMPI_Group_free(&ranks);
}

/* A launcher may give a variable to the ranks of the first node only. So the setting alone is no
 * reason for a collective call. */
void enter_job(void) {
    int rank, ranks;
    PMPI_Comm_rank(MPI_COMM_WORLD, &rank);
    PMPI_Comm_size(MPI_COMM_WORLD, &ranks);
    if (rank == 0) warn_of_ignored_settings();
    watch_for_outsiders(rank, ranks);
    is_board_usable = !is_started_by_srun(ranks, &name_of_step);
    if (is_whole_job(MPI_COMM_SELF)) return meet_whole_job(MPI_COMM_WORLD);
    /* The setting names the job without a name service, so that files which only some ranks open
     * are protected too. It gains no speed, and its cost was not measured. It is off because in
     * a coupled run only some ranks may load the layer. Turn it on if all do, and the launcher
     * has no name service or a shared one. See journal/job-names.md. */
    bool is_everywhere = is_on_every_rank();
    if (is_board_usable && (is_everywhere || !HAS_PRIVATE_BOARD)) is_board_usable = at_board(claim_place);
    has_entered = (getenv("SHEAF_PATHS") || getenv("SHEAF_STORE") || getenv("SHEAF_CLUSTER")) && at_board(sign_in);
    if (!is_everywhere) return;
    if (!is_board_usable) return meet_without_board(rank);
    if (at_board(call_roll)) return meet_whole_job(MPI_COMM_WORLD);
    if (rank == 0) fprintf(stderr, "sheaf: ignoring SHEAF_EVERY_RANK, since not every rank has it\n");
}

bool has_met_whole_job(void) {
    return has_met;
}

uint64_t job_name(MPI_Comm comm) {
    static pthread_once_t election = PTHREAD_ONCE_INIT;
    uint64_t name = known_to_any(comm);
    if (name) return name;
    int rank;
    PMPI_Comm_rank(comm, &rank);
    if (rank == 0) pthread_once(&election, hold_election);
    return known_to_any(comm);
}

static uint64_t look_for_name(struct board *board, int rank __attribute__((unused))) {
    return look(board, 0, NAME);
}

bool speaks_for_job(void) {
    int rank;
    PMPI_Comm_rank(MPI_COMM_WORLD, &rank);
    return has_won || (rank == 0 && !at_board(look_for_name));
}

uint64_t known_job_name(void) {
    return known_name;
}
