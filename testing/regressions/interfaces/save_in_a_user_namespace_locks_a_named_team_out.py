#!/usr/bin/python3
"""As `save_in_a_user_namespace_locks_a_team_out`, but the list also names the team, as after `setfacl -d -m g:TEAM:rwx`."""
import runpy
from pathlib import Path

runpy.run_path(str(Path(__file__).with_name("save_in_a_user_namespace_locks_a_team_out.py")), {"NAMES_TEAM": True})
