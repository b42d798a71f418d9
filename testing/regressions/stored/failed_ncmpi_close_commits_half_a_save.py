#!/usr/bin/python3
"""Promises 6, 49 and 56: a close that fails leaves the previous save. One rank still has a write pending at ncmpi_close, which drops that
write and fails with NC_EPENDING. CONTROL=1 waits for the write."""
import os

from every_store import on_every_store
from pnetcdf_two_fields import do, save
from steps import verdict


def problems(store):
    save(store, 1)
    closes = do(store, "save" if os.environ.get("CONTROL") else "pending", 2)
    found = do(store, "read")
    wanted = "2 2 2" if closes == ["ok", "ok"] else "1 1 1"
    is_right = found == [wanted, wanted] and closes[0] == closes[1]
    return [] if is_right else [f"the closes gave {closes}, and the restart read {found}"]


found = on_every_store(problems)
verdict(not found, "; ".join(found) or "the restart read one whole save")
