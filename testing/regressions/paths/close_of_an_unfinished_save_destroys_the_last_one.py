#!/usr/bin/python3
"""Promise 12. A language may close a file whose save is unfinished. So the version that a close replaces must stay in sheaf-incomplete,
until the file's next commit, or every rank has finalized and exited with 0. The file is renamed, or is written in place."""
from pathlib import Path

from in_place import linked, old_versions
from rig import SCRATCH, Mpi, folder, program, require, runs, verdict

SAVE = "open,0,world,w,rst write,0,a,0,8 close,0"
SOURCE = """
#include <mpi.h>
#include <stdlib.h>
#include <unistd.h>
int main(int count, char **words) {
    MPI_File file;
    int rank;
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_File_open(MPI_COMM_WORLD, "rst", MPI_MODE_RDWR, MPI_INFO_NULL, &file);
    MPI_File_write_at(file, rank * 3, "aaaa", rank < 4 ? 3 : 4, MPI_BYTE, MPI_STATUS_IGNORE);
    MPI_File_close(&file);
    MPI_Finalize();
    /* The rank that fails is the last to end. */
    return rank == atoi(words[1]) ? sleep(2), 1 : 0;
}
"""
(SCRATCH / "fails_late.c").write_text(SOURCE)
client = program("mpich", SCRATCH / "fails_late.c")
wrong = []


def expect(case: str, where: Path, file: str, replaced: list[str]) -> None:
    found = runs(where / "rst"), old_versions(where, "replaced"), (where / "sheaf-incomplete").exists()
    if found != (file, replaced, bool(replaced)):
        wrong.append(f"{case}: {found}")


for make in [lambda: folder(rst=b"o" * 16), linked]:
    for failing, replaced in [(-1, []), (0, ["o16"]), (3, ["o16"]), (4, ["o16"])]:
        where = make()
        require(not Mpi("mpich", 5, where, [client, failing]).wait(200).hung, "the job hung")
        expect(f"rank {failing} exits with 1", where, "a16", replaced)
    where = make()
    Mpi("mpich", 2, where, f"{SAVE} {SAVE.replace(',a,', ',b,')} barrier crash").wait(200)
    expect("a crash after two saves", where, "b16", ["a16"])
    for mode in "rw":
        require(Mpi("mpich", 1, where, f"open,0,world,{mode},rst close,0").wait(200).is_clean, "the restart failed")
        expect(f"a restart with the mode {mode}", where, "b16", ["a16"])
verdict(not wrong, "; ".join(wrong) or "the replaced version stayed just as long as it should")
