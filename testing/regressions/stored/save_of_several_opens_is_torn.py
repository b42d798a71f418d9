#!/usr/bin/python3
"""Row 250. A model opens and closes its restart file once for each field, and dies after each close in turn. The restart
must be refused, also after the last, and its advice must lead to the save that the job began with, even if only one is to be kept."""
from saving import NOTICE, judge, whole


def story(new_model):
    for word, closes in ("field", 1), ("ordered", 2), ("field", 3), ("ordered", 3):
        model = new_model(SHEAF_KEEP=1)
        model.job("whole:1")
        model.job(" ".join(f"{word}:2:{field}" for field in range(closes)) + " crash")
        yield f"notices in {closes} closes", model.said.count(NOTICE), 1
        yield f"a restart after {closes} closes", model.restart(), "refused"
        if closes < 3:
            yield f"going back after {closes} closes", model.after_going_back(), whole(1)
        else:
            yield f"keeping the save after {word}", model.after_accepting(), whole(2)
    model.job("field:3:1 crash")
    model.restart()
    yield "keeping the mix", model.after_accepting(), "223322"
    yield "the next job's own read", model.job("field:4:0 show"), "443322"


judge(story)
