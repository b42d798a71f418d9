#!/usr/bin/python3
"""Promise 79. As `private_file_changes_its_group_in_a_user_namespace`, but the smaller team
may also write the file. From within the namespace, it then looks just like a file that the whole project shares.
The new file must have the old rights as far as its saver can see them: the owner and the mode."""
import runpy
from pathlib import Path

runpy.run_path(str(Path(__file__).with_name("private_file_changes_its_group_in_a_user_namespace.py")), {"MODE": 0o660, "IS_GROUP_HIDDEN": True})
