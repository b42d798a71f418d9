/* One rank reads the attributes of FILE, and ends without leaving. Its status is that of the first call that fails. */
#include <sheaf.h>
#include <stdint.h>
#include <unistd.h>

int main(int argc, char **argv) {
    uint64_t newest = 0;
    sheaf_job *job;
    int status = sheaf_join(&job);
    _exit(status ? status : sheaf_load(job, argv[1], &newest, NULL, 0));
}
