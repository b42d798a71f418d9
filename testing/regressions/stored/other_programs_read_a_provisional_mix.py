#!/usr/bin/python3
"""Row 250. A model dies after the first of a save's closes. Its restart reads the file without MPI-IO, and must not get that mix.
The job's own plain reads must see each close. A program without the layer cannot be told from one of those, and gets the same bytes."""
from saving import PROGRAM, judge, whole
from steps import Launch


def story(new_model):
    model = new_model()
    model.path = model.dir / model.name
    if model.is_stored:
        model.env = {"SHEAF_FILES": "rst-*"}
    model.job("whole:1")
    yield "a plain read of a whole save", model.job("early read"), whole(1)
    yield "the job's own plain reads", model.job("field:2:0 read stream crash").splitlines()[0], "221111" * 2
    yield "a program without the layer", "".join(map(str, model.path.read_bytes()[::4096])), "221111"
    for step in "read", "stream":
        yield f"a restart by {step}", model.job(step), "refused"
    settings = model.env or {"SHEAF_PATHS": model.dir}
    with Launch(model.store, [PROGRAM, model.path, "early"], 2, "mpich", **settings) as job:
        yield "a read before MPI_Init", job.ends() and job.process.returncode != 0 and "may mix two saves" in job.err(), True
    model.after_going_back()
    yield "a plain read after going back", model.job("read"), whole(1)
    yield "a plain read by a rank that has had no part in the close", model.job("rank:3:0 read"), "313131"
    yield "a plain read after that job's good end", model.job("read"), "313131"


judge(story, ("flat", "ordinary"))
