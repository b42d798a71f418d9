#!/usr/bin/python3
"""Row 250. A model dies after the first of a save's closes. The library's load of the newest checkpoint and `sheaf export` must refuse
that mix, as MPI-IO does. Only the export may have it by its number. Both must read it once it is accepted, and once its job has ended
well."""
import json
import struct

from saving import judge
from steps import SCRATCH, Job, new_name

SIZE = 6 * 4096
WORKLOAD = SCRATCH / "workload"
WORKLOAD.mkdir()
(WORKLOAD / "workload.json").write_text(json.dumps({"ranks": 1, "file_size": SIZE}))
(WORKLOAD / "rank-0.pieces").write_bytes(struct.pack("QQ", 0, SIZE))


def readers(model, number=0):
    """What the library and an export make of that checkpoint, or of the newest."""
    with Job(model.store, ranks=1, nodes=1) as job:
        for command in ("load", WORKLOAD), ("read", model.name, number, 0):
            job.start(*command)
            job.finish()
        errors = [job.answers[0]["err"]]
        job.leave()
    exported = model.store.sheaf("export", model.name, SCRATCH / new_name(8), "--checkpoint", number)
    errors.append(exported.returncode and exported.stderr)
    return ["read" if not error else "refused" if "may mix two saves" in error else error for error in errors]


def copy(model, number):
    """A copy would be its file's newest checkpoint, so not even a number gets that of a mix."""
    archive = SCRATCH / new_name(8)
    archive.mkdir()
    copied = model.store.sheaf("copy", model.name, "--to", archive, "--checkpoint", number)
    return "copied" if copied.returncode == 0 else "refused" if "may mix two saves" in copied.stderr else copied.stderr


def story(new_model):
    model = new_model()
    model.job("whole:1")
    model.job("field:2:0 crash")
    yield "after the crash", readers(model), ["refused"] * 2
    yield "by number", readers(model, 2), ["refused", "read"]
    yield "a copy by number", copy(model, 2), "refused"
    model.store.sheaf("accept", model.name)
    yield "a copy once it is accepted", copy(model, 2), "copied"
    yield "once it is accepted", readers(model), ["read"] * 2
    model.job("field:3:0")
    yield "after a good end", readers(model), ["read"] * 2
    model.job("field:4:0 delete crash")
    yield "after a delete", readers(model), ["refused"] * 2


judge(story, ("segments", "flat", "servers"))
