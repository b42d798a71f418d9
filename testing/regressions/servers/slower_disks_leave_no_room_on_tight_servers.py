#!/usr/bin/python3
"""Rows 33 and 135: a save needs room only for the new checkpoint beside the kept ones. Forty servers have just that room, and four of
their disks are slower than the rest, so that the others fill first. Nothing fails. No save may get SHEAF_NO_SPACE."""
from forty_tight_servers import judge_saves

judge_saves(slower=(5, 15, 25, 35))
