#!/usr/bin/python3
"""Row 250. A rank's read of a provisional mix without MPI-IO is refused, whichever call opens it, and however a flat file is reached."""
from saving import judge, whole


def story(new_model):
    model = new_model()
    model.path = model.dir / model.name
    if model.is_stored:
        model.env = {"SHEAF_FILES": "rst-*"}
    # The last way may write, and a flat file is read-only.
    ways = 7 if model.is_stored else 8
    each_way = " ".join(f"plain:{way + 1}" for way in range(ways))
    model.job("whole:1")
    yield "reads of a whole save", model.job(each_way), whole(1) * ways
    if model.is_stored:
        branch = new_model(**model.env, SHEAF_FROM=model.dir)
        missing = branch.path = branch.dir / model.name
        yield "reads of a whole save in SHEAF_FROM", branch.job("read stream plain:1"), whole(1) * 3
    yield "the job's own reads", model.job(f"field:2:0 {each_way} crash").splitlines()[0], "221111" * ways
    yield "a restart's reads", model.job(each_way), "refused" * ways
    if not model.is_stored:
        return
    yield "a flat file under SHEAF_PATHS", model.job("read", SHEAF_FILES="other", SHEAF_PATHS=model.dir), "refused"
    for what, branch.path in ("its stand-in", missing), ("its own path", model.path):
        yield f"a flat file in SHEAF_FROM, by {what}", branch.job("read stream"), "refused" * 2
    model.path.unlink()
    yield "the image of a flat file that is gone", model.job("read stream"), "refused" * 2
    model.store.sheaf("accept", model.name)
    branch.path = missing
    yield "a mix in SHEAF_FROM that has been accepted", branch.job("read"), "221111"


judge(story, ("flat", "ordinary"))
