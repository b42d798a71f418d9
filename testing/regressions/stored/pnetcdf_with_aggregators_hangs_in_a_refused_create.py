#!/usr/bin/python3
"""Promises 138, 57 and 22: unchanged PnetCDF programs work, and a collective call ends with one result. In PnetCDF 1.15 with
nc_num_aggrs_per_node, ncmpi_create with NC_NOCLOBBER of a file that exists must give NC_EEXIST on all four ranks. See
pnetcdf_aggregated.py for PNETCDF and CONTROL."""
from every_store import name_in, on_every_store
from pnetcdf_aggregated import AGGREGATORS, PROGRAM, SCRATCH, printed_by, require, verdict
from steps import Launch, Plain


def problems_of(store, path=None):
    path = path or name_in(store, "f.nc")
    printed_by(store, path, ["save"])
    with Launch(store, [PROGRAM, path, "spare", AGGREGATORS], 4) as job:
        has_ended = job.ends(20)
        refused = job.out().count("exists")
    return [] if has_ended and refused == 4 else [f"{refused} of 4 ranks got NC_EEXIST, and the job {'ended' if has_ended else 'hung'}"]


require(not problems_of(Plain(), SCRATCH / "plain.nc"), "the program is wrong under plain MPI")
problems = on_every_store(problems_of)
verdict(not problems, "; ".join(problems) or "all ranks got NC_EEXIST")
