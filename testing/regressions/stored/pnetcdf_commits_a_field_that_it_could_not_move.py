#!/usr/bin/python3
"""Promises 10, 56 and 138: what a program does not write keeps its values. A job adds an attribute to a stored file, so PnetCDF has to move
a field. One open of a segment is denied meanwhile. Whether or not the job fails, the field must stay whole. CONTROL=1 has no denial."""
import errno
import os
import re

from steps import HERE, Folder, Launch, compiled, fault, fixture, found_in, require, verdict

PREFIX = fixture("PNETCDF")
SOURCE = HERE / "pnetcdf_longer_header.c"
LAST_CELL = (2**21 - 1).to_bytes(4, "big")


def problems(version, *flags):
    built = compiled(SOURCE, *flags, "-lpnetcdf", cc="mpicc.openmpi")
    program, folder = built.rename(built.with_name(version)), Folder(SHEAF_COMPRESS="off")

    def do(action, **settings):
        with Launch(folder, [program, action, "sheaf:f"], 2, **settings) as job:
            require(job.ends() and job.process.returncode == 0, f"a job failed: {job.err()[-300:]}")
            return sorted(re.findall(r"<(ok|failed|wrong)>", job.out()))

    require(do("save") == ["ok", "ok"], "the save failed")
    segments = [path for path in found_in(folder.dir, "f.sheaf/1/**") if path.is_file() and path.read_bytes().endswith(LAST_CELL)]
    require(len(segments) == 1, f"the field ends in {segments}")
    denial = {} if os.environ.get("CONTROL") else fault(folder, f"*/drafts/*{segments[0].name}", errno=errno.EACCES, SHIM_VERBS="open")
    changed, found = do("enddef", **denial), do("check")
    return [] if found == ["ok", "ok"] else [f"{version} PnetCDF: ncmpi_enddef and the close gave {changed}, and the field is {found}"]


found = problems("older") + problems("newer", f"-I{PREFIX}/include", f"-L{PREFIX}/lib", f"-Wl,-rpath,{PREFIX}/lib")
verdict(not found, "; ".join(found) or "the field is whole")
