#!/usr/bin/python3
"""As `stranger_replaces_a_flat_file_in_a_sticky_folder_in_a_user_namespace`, but the job's own user has the number of all who are not mapped."""
import runpy
from pathlib import Path

script = Path(__file__).with_name("stranger_replaces_a_flat_file_in_a_sticky_folder_in_a_user_namespace.py")
runpy.run_path(str(script), {"MAP": "--map-user=65534"})
