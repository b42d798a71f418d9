#!/usr/bin/python3
"""Promise 12, with SHEAF_PATHS and SHEAF_FILES as people type them, and with the colons of a WRF name. A job dies while it rewrites its
restart file, and the previous one must be whole. If only the first rank has the setting, the open follows that."""
from steps import HERE, SCRATCH, Folder, Launch, compiled, exported, require, take, verdict

NAME = "wrfrst_d01_2027-01-08_06:00:00"
folder = Folder(SCRATCH / "run", HOME=str(SCRATCH))
file = folder.dir / NAME
save = [f"open a world new {file}", "write_all a 0+ 4 n", "sync a => synced", "barrier world"]
program = compiled(HERE / "steps.c", cc="mpicc.openmpi")
wrong = []

for paths in [f"{folder.dir}/", file, str(file).replace(":", "\\:"), "~/run", f"{folder.dir} ", f"{folder.dir}\r", f"/other,{folder.dir}",
              f'"/other: {folder.dir}"', "~/run/wrf{rst,out}_*_??:00:00"]:
    file.write_bytes(b"o" * 8)
    job = take(folder, [*save, "crash"], HOME=SCRATCH, SHEAF_PATHS=paths)
    require(job.of("synced") == [0, 0], f"the job did not write: {job.err()[-300:]}")
    if file.read_bytes() != b"o" * 8:
        wrong.append(f"SHEAF_PATHS={str(paths)!r}")

file.unlink()
only_first = ["sh", "-c", '[ "$OMPI_COMM_WORLD_RANK" = 0 ] || unset SHEAF_FILES SHEAF_KEEP; exec "$@"', "sh"]
for names in [NAME, "*.nc, wrfrst_*", "wrfrst_*\r"]:
    with Launch(folder, [*only_first, program, *save[:2], "close a"], 2, SHEAF_FILES=names, SHEAF_KEEP=3, SHEAF_FORMAT="segments") as job:
        require(job.ends(), "the job did not end")
    if file.read_bytes() == b"n" * 8 or exported(folder, NAME) != "n*8":
        wrong.append(f"SHEAF_FILES={names!r}")
    file.unlink(missing_ok=True)
    folder.sheaf("rm", NAME)

if take(folder, ["barrier world"], SHEAF_PATH=folder.dir).err().count("ignoring SHEAF_PATH,") != 1:
    wrong.append("no single warning of SHEAF_PATH")
verdict(not wrong, "; ".join(wrong) or "every spelling protects the file")
