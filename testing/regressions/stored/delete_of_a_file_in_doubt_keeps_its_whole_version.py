#!/usr/bin/python3
"""Rows 250 and 253. A job dies between the opens of a save. The next deletes the file without a look at it, and dies within a save too.
The first job's start is then the only whole save. It must still be kept, and the mix that was deleted must not be called certain."""
import re

from saving import judge, whole


def story(new_model):
    model = new_model()
    model.job("whole:1")
    model.job("field:2:0 crash")
    model.job("delete field:3:0 field:3:1 crash")
    yield "a restart", model.restart(), "refused"
    yield "the only whole save is kept", whole(1) in model.versions(), True
    if re.search("is certain", model.said):
        yield "the version that is called certain", model.after_going_back(), whole(1)


judge(story, ("segments", "flat", "servers", "ordinary"))
