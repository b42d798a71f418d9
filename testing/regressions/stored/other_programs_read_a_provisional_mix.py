#!/usr/bin/python3
"""Row 250. A model dies after the first of a save's closes. Its restart reads the file without MPI-IO, and must not get that mix."""
from saving import judge, whole


def story(new_model):
    model = new_model()
    model.job("whole:1")
    model.job("field:2:0 crash")
    yield "a plain read", "".join(map(str, (model.dir / model.name).read_bytes()[::4096])), whole(1)


judge(story, ("flat", "ordinary"))
