#!/usr/bin/python3
"""Promise 61: views and datatypes give the bytes that MPI defines. An older model gives its file type an extent with MPI_UB,
which MPICH still has. Two ranks interleave their cells through it, in external32.
The controls are MPICH alone, and the native representation."""

from steps import RELEASE, SCRATCH, Folder, Launch, Plain, compiled, require, run, verdict

SOURCE = """
#include <mpi.h>
int main(int count, char **words) {
    int rank;
    MPI_Datatype every_other;
    MPI_File file;
    MPI_Init(&count, &words);
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Type_create_struct(2, (int[]){1, 1}, (MPI_Aint[]){0, 2}, (MPI_Datatype[]){MPI_CHAR, MPI_UB}, &every_other);
    MPI_Type_commit(&every_other);
    MPI_File_open(MPI_COMM_WORLD, words[1], MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
    MPI_File_set_view(file, rank, MPI_CHAR, every_other, words[2], MPI_INFO_NULL);
    MPI_File_write_all(file, rank ? "bdfh" : "aceg", 4, MPI_CHAR, MPI_STATUS_IGNORE);
    MPI_File_close(&file);
    return MPI_Finalize();
}
"""
WHOLE = b"abcdefgh"
(SCRATCH / "marker.c").write_text(SOURCE)


def written(store, path, representation):
    with Launch(store, [compiled(SCRATCH / "marker.c", cc="mpicc.mpich"), path, representation], 2, "mpich") as job:
        require(job.ends() and not job.process.returncode, f"the job failed: {job.err()[-300:]}")
        if store.env:
            run(RELEASE / "sheaf", "export", "array", job.dir / "array", **store.env)
        return (job.dir / "array").read_bytes()


require(written(Plain, "array", "external32") == written(Folder(), "sheaf:array", "native") == WHOLE, "a control went wrong")
found = written(Folder(), "sheaf:array", "external32")
verdict(found == WHOLE, f"every call succeeded, and the file has {len(found)} of {len(WHOLE)} bytes")
