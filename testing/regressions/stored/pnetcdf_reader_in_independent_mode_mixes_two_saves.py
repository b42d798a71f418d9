#!/usr/bin/python3
"""Promises 8, 48 and 58: an open file does not see what other jobs commit, and no reader sees a mix. A job opens step 1 with ncmpi_open,
and reads a field. Another job saves step 2, and the first then reads a field in independent mode. CONTROL=1 reads that collectively."""
import os

from every_store import on_every_store
from pnetcdf_two_fields import answers, save, start
from steps import eventually, require, verdict


def problems(store):
    save(store, 1)
    with start(store, "read" if os.environ.get("CONTROL") else "independent", 1) as reader:
        require(eventually((reader.dir / "ready").exists, 100), f"the reader did not start: {reader.err()[-300:]}")
        save(store, 2)
        (reader.dir / "go").touch()
        return [f"one open gave the steps {found}" for found in sorted(set(answers(reader)) - {"1 1 1"})]


found = on_every_store(problems)
verdict(not found, "; ".join(found) or "the reader got only step 1")
