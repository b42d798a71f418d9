#!/usr/bin/python3
"""Rows 251 and 252. A close that rewrites one field stands if all ranks exit with 0, or if SHEAF_UPDATES lists the file.
It does not if a rank which has not led the close fails after MPI_Finalize, as a Python program does after an exception."""
from saving import NOTICE, judge, whole


def story(new_model):
    model = new_model()
    model.job("whole:1 whole:1")
    yield "notices of whole saves", model.said.count(NOTICE), 0
    model.job("field:2:0")
    yield "a restart after a good end", model.restart(), "221111"
    yield "the versions that it has left", model.versions(), {whole(1), "221111"}
    model.job("field:3:1 crash", SHEAF_UPDATES="other:rst-*")
    yield "notices of an update", model.said.count(NOTICE), 0
    yield "a restart after an update", model.restart(), "223311"
    yield "the version from before the doubt is gone", whole(1) in model.versions(), False
    model.job("rank:4:0 fail:0:1")
    yield "a restart after a failed exit", model.restart(), "refused"
    yield "going back", model.after_going_back(), "223311"


judge(story)
