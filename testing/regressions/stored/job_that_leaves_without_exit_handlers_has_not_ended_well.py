#!/usr/bin/python3
"""Row 251. A model rewrites a part of its file, finalizes, and leaves by _exit(0). That is a good end, so the next job must read it."""
from saving import judge


def story(new_model):
    model = new_model()
    model.job("whole:1")
    model.job("field:2:0 quit")
    yield "a restart", model.restart(), "221111"


judge(story, ("segments", "ordinary"))
