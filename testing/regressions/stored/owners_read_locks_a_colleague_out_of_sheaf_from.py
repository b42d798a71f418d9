#!/usr/bin/python3
"""Promise 79: a team shares a folder, and saves to it with umask 002. Its owner once only reads from SHEAF_FROM there, with the usual umask 022.
A colleague's later jobs must still be able to read from SHEAF_FROM. Needs root, to play two users."""
from steps import *
import steps

require_root("play other users")
OWNER, MEMBER, GROUP = 61001, 61002, 61000
FILES = [f"f{index}" for index in range(60)]
other = Folder()
take(other, [step for file in FILES for step in [f"open a world new sheaf:{file}", "write_all a 0+ 8 a", "close a"]], mpi="mpich", ranks=1)
copy = shutil.copy(layer("mpich"), SCRATCH)
steps.layer = lambda mpi: copy
program = compiled(HERE / "steps.c", cc="mpicc.mpich")


def failed_reads(own, user, umask, files):
    results = SCRATCH / new_name()
    results.touch()
    results.chmod(0o666)
    words = [step for file in files for step in [f"open r world read sheaf:{file}", "read r 0 8", "close r"]]
    as_user = ["setpriv", f"--reuid={user}", f"--regid={GROUP}", "--clear-groups", "sh", "-c", f'umask {umask}; exec "$@"', "sh"]
    with Launch(own, [*as_user, program, *words], 1, "mpich", cwd=SCRATCH, STEPS_RESULTS=results) as job:
        require(job.ends(), "a job did not end")
        lines = [json.loads(line) for line in re.findall(r"\{.*?\}", results.read_text())]
        require(lines, f"a job did nothing: {job.err()[-300:]}")
        return [words[line["step"]] for line in lines if line["class"]], job.err()[:200]


def colleague_after(umask):
    own = Folder(SHEAF_FROM=str(other.dir))
    os.chown(own.dir, OWNER, GROUP)
    own.dir.chmod(0o2775)
    require(not failed_reads(own, OWNER, "002", FILES[:1])[0] and not failed_reads(own, OWNER, umask, FILES)[0], "the owner cannot read")
    return failed_reads(own, MEMBER, "002", FILES)


require(not colleague_after("002")[0], "the control failed")
failed, said = colleague_after("022")
verdict(not failed, f"{len(failed)} of the colleague's calls failed, {failed[:2]}: {said}")
