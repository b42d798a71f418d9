/* throwing_files FILE   Reads FILE, which is open only for writing and has MPI::ERRORS_THROW_EXCEPTIONS. Prints "ok" if that throws. */
#include <mpi.h>
#include <stdio.h>

int main(int count, char **words) {
    MPI::Init(count, words);
    MPI::File file = MPI::File::Open(MPI::COMM_WORLD, words[1], MPI::MODE_CREATE | MPI::MODE_WRONLY, MPI::INFO_NULL);
    file.Set_errhandler(MPI::ERRORS_THROW_EXCEPTIONS);
    try {
        file.Read_at(0, &count, 1, MPI::INT);
    } catch (MPI::Exception &) {
        dprintf(1, "0 read ok\n");
    }
    file.Close();
    MPI::Finalize();
}
