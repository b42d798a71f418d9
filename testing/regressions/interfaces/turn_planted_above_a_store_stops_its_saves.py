#!/usr/bin/python3
"""The folder's permissions say who may write. A store that its group may write lies in a directory such as /tmp. A stranger, who is not
in that group, makes what looks like a turn of its file in that directory. The owner's save must succeed all the same."""
import pwd

from turn_above import *

judge_turn_planted_by(pwd.getpwnam("nobody").pw_uid)
