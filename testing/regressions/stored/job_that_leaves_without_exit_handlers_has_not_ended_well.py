#!/usr/bin/python3
"""Row 251. A model rewrites a part of its file, finalizes, and leaves by _exit(0). It has ended well, so the next job must read the file."""
from saving import judge


def story(new_model):
    model = new_model()
    model.job("whole:1")
    model.job("field:2:0 quit")
    yield "a restart", model.restart(), "221111"


judge(story, ("segments", "ordinary"))
