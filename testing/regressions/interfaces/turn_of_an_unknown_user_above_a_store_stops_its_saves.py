#!/usr/bin/python3
"""As turn_planted_above_a_store_stops_its_saves.py, by a stranger whom this machine does not know, so that it cannot tell his groups."""
from turn_above import *

judge_turn_planted_by(STRANGER)
