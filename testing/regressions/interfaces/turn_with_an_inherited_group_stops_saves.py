#!/usr/bin/python3
"""As turn_of_an_unknown_user_above_a_store_stops_its_saves.py. The directory above the store, which everybody may write, passes on
the store's own group. So the stranger's turn has that group, and so has the file with which he claims to be in it."""
from turn_above import *

judge_turn_planted_by(STRANGER, inherits_group=True)
