#!/usr/bin/python3
"""Promise 67. A model begins saves in the background, and waits for none. The first and the last fail, since their pieces overlap.
The begin after the first, and the leave, must say so. The save between them must be committed all the same."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import INVALID, OK, SCRATCH, Folder, attempt, client, verdict

(SCRATCH / "model.c").write_text("""
#include <sheaf.h>
#include <stdio.h>
int main(void) {
    sheaf_job *job;
    sheaf_piece pieces[] = {{0, 8}, {4, 8}};
    sheaf_join(&job);
    for (int step = 1; step <= 3; step++)
        printf("%d ", sheaf_begin_write(job, "sea", step, 16, pieces, step == 2 ? 1 : 2, "0123456789abcdef", SHEAF_SNAPSHOT));
    uint64_t newest = 0;
    sheaf_read_all(job, "sea", &newest, NULL, 0, NULL);
    printf("%d %d", sheaf_leave(job), (int)newest);
}""".lstrip())
*statuses, newest = map(int, attempt(client(SCRATCH / "model.c"), **Folder().env).stdout.split())
verdict(statuses == [OK, INVALID, OK, INVALID] and newest == 2, f"three begins and the leave gave {statuses}, and the newest is {newest}")
