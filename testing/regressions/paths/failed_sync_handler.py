"""Runs failed_sync_handler.cc."""

from rig import KIT, Mpi, folder, program, require, shim, verdict


def with_a_failed_sync(reaction, ranks, sheaf=True, fails=True):
    """The job, once it has ended or hung. If it `fails`, the first sync of the file or its draft does, on one rank."""
    where, counter = folder(), folder(count=bytes(8))
    command = [program("mpich", "failed_sync_handler.cc", cc="mpicxx"), reaction]
    return Mpi(
        "mpich",
        ranks,
        where,
        command,
        sheaf,
        preload=[shim(KIT / "fs_shim.c")],
        SHIM_PREFIX=where,
        SHIM_COUNT=counter / "count",
        SHIM_MATCH="fsync */rst*",
        SHIM_AT=0 if fails else -1,
    ).wait(20)


def judge(reaction, ranks):
    for job, wanted in [
        (with_a_failed_sync(reaction, ranks, sheaf=False), "failed"),
        (with_a_failed_sync(reaction, ranks, fails=False), "ok"),
    ]:
        require(job.is_clean and job.outcomes("save") == [wanted] * ranks, f"a control went wrong: {job}, {job.outcomes('save')}")
    job = with_a_failed_sync(reaction, ranks)
    require(not job.is_clean or job.outcomes("save") == ["failed"] * ranks, "the sync did not fail")
    if job.is_clean and reaction == "throws" and job.outcomes("close") != ["failed"] * ranks:
        verdict(False, f"after the failed sync, the close failed on only {len(job.outcomes('close'))} of {ranks} ranks")
    verdict(job.is_clean, f"the job {'ended well' if job.is_clean else 'hung' if job.hung else 'crashed'}")
