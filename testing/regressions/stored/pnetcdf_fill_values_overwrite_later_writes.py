#!/usr/bin/python3
"""Promises 138 and 55: unchanged PnetCDF programs work, and a close commits what was written. With nc_num_aggrs_per_node, PnetCDF 1.15
has its aggregators write the fill values, and makes a barrier before independent mode. The other ranks then write and close first. Every
call succeeds, and the next job must read their numbers, not the fill values. See pnetcdf_aggregated.py for PNETCDF and CONTROL."""
from pnetcdf_aggregated import judge, require_right_without_sheaf

require_right_without_sheaf("fill", "show")
judge("fill", "show")
