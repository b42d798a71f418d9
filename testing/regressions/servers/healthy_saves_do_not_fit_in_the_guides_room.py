#!/usr/bin/python3
"""Rows 33 and 135: a save needs room only for the new checkpoint beside the kept ones. Forty servers of one speed have just that room.
Nothing fails, and a job saves the same file again and again. No save may get SHEAF_NO_SPACE."""
from forty_tight_servers import judge_saves

judge_saves()
