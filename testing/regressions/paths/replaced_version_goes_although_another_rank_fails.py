#!/usr/bin/python3
"""Promise 12. Ranks 0 and 1 replace one file, and rank 3 another in a second directory. Ranks 2 and 4 open neither. The replaced versions
must stay if any rank exits with 1, and go if none does. So it is if they never open a file together."""
import itertools
from concurrent.futures import ThreadPoolExecutor

from in_place import old_versions
from rig import SCRATCH, Mpi, folder, program, require, runs, verdict

SOURCE = """
#include <mpi.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int main(int count, char **words) {
    MPI_File file;
    MPI_Comm comm;
    int rank;
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (strcmp(words[2], "input") == 0) {
        MPI_File_open(MPI_COMM_WORLD, "input", MPI_MODE_RDONLY, MPI_INFO_NULL, &file);
        MPI_File_close(&file);
    }
    MPI_Comm_split(MPI_COMM_WORLD, rank < 2 ? 0 : rank, 0, &comm);
    if (rank < 2 || rank == 3) {
        MPI_File_open(comm, rank < 2 ? "sea/rst" : "ice/rst", MPI_MODE_RDWR, MPI_INFO_NULL, &file);
        MPI_File_write_at(file, rank % 3 * 8, "aaaaaaaaaaaaaaaa", rank < 2 ? 8 : 16, MPI_BYTE, MPI_STATUS_IGNORE);
        MPI_File_close(&file);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    int fails = rank == atoi(words[1]);
    if (fails && strcmp(words[2], "dies") == 0) sleep(2), raise(SIGKILL);
    MPI_Finalize();
    /* The rank that fails is the last to end. */
    return fails ? sleep(2), 1 : 0;
}
"""
(SCRATCH / "some_save.c").write_text(SOURCE)
CLIENTS = {flavour: program(flavour, SCRATCH / "some_save.c") for flavour in ["mpich", "ompio"]}
# How the job runs, and the rank that fails.
CASES = [("input", -1), ("input", 0), ("input", 2), ("input", 3), ("setting", -1), ("setting", 4), ("apart", -1), ("apart", 2),
         ("dies", 2)]


def problem(flavour: str, how: str, failing: int) -> str | None:
    where = folder(input=b"i")
    homes = [where / "sea", where / "ice"]
    for home in homes:
        home.mkdir()
        (home / "rst").write_bytes(b"o" * 16)
    settings = {"SHEAF_EVERY_RANK": 1} if how == "setting" else {}
    job = Mpi(flavour, 5, where, [CLIENTS[flavour], failing, how], **settings).wait(200)
    require(not job.hung and [runs(home / "rst") for home in homes] == ["a16", "a16"], f"{flavour}, {how}: {job}: {job.err}")
    found = [(old_versions(home, "replaced"), (home / "sheaf-incomplete").exists()) for home in homes]
    expected = ([], False) if failing < 0 else (["o16"], True)
    return None if found == [expected] * 2 else f"{flavour}, {how}, rank {failing} fails: {found}"


with ThreadPoolExecutor(3) as pool:
    cases = [(flavour, *case) for flavour, case in itertools.product(CLIENTS, CASES)]
    wrong = list(filter(None, pool.map(lambda case: problem(*case), cases)))
verdict(not wrong, "; ".join(wrong) or "the versions stayed just if a rank failed")
