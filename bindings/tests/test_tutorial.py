"""docs/tutorial.md, followed to the letter. In what it shows of the output, `...` stands for any text."""

import re

from rig import REPOSITORY, ClusterTest

NEXT = "--- the next command ---\n"


class Tutorial(ClusterTest):
    folder_format = "segments"

    def test_each_command_succeeds_and_prints_what_the_page_shows(self):
        page = (REPOSITORY / "docs/tutorial.md").read_text()
        shown = "".join(re.findall(r"^```console\n(.*?)^```", page, re.M | re.S))
        steps = [step.split("\n", 1) for step in re.split(r"^\$ ", shown, flags=re.M)[1:]]
        self.assertGreater(len(steps), 10)
        del self.environment["SHEAF_STORE"], self.environment["SHEAF_FORMAT"]

        script = f"set -e; cp {REPOSITORY}/examples/chain.c .\n"
        script += "".join(f"{command}\nprintf -- '{NEXT}'\n" for command, _ in steps)
        printed = self.succeeds(script).split(NEXT)[:-1]
        for (command, expected), output in zip(steps, printed, strict=True):
            pattern = re.sub(r"\\\.\\\.\\\.\\\n", ".*", re.escape(expected))
            self.assertRegex(output, f"(?s)^{pattern}$", command)
