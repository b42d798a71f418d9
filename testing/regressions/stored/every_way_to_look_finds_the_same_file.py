#!/usr/bin/python3
"""Row 230. Nothing is at the path of a stored file: it is in SHEAF_FROM, or has been moved away. Every call by which a rank may look for it
must find it, with its size. An open must give its bytes or be refused, and must leave no empty file in its place."""
from rotating import Chain
from steps import HERE, compiled, verdict

LOOKER = compiled(HERE / "looks_every_way.c", "-w", cc="mpicc.mpich")
WAYS = "stat lstat fstatat statx euidaccess faccessat openat open-to-update open-to-create open-to-restream open-to-stream open-to-append"


def wrongs(route, is_branch):
    chain = parent = Chain(route)
    parent.shell("mkdir run")
    parent.job("save,run/rst,a")
    if is_branch:
        chain = Chain(route, SHEAF_FROM=parent.dir)
    for way in WAYS.split():
        chain.shell("mkdir -p run && rm -f run/rst")
        due = "384" + (" a" if route == "flat" else " refused") * way.startswith("open")
        if (found := chain.job(f"run rst {way}", LOOKER)) != due:
            yield f"{route}{' in SHEAF_FROM' * is_branch}, {way}: {found!r}"
    if (found := chain.job("show,run/rst")) != "aaaaaa":
        yield f"{route}: afterwards the restart reads {found}"


wrong = [line for route in ("flat", "segments") for is_branch in (False, True) for line in wrongs(route, is_branch)]
verdict(not wrong, "; ".join(wrong) or "every way finds the file, with its size")
