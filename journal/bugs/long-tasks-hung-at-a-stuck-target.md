# Long tasks hung at a stuck target

**Showed.** A save whose tasks each wrote dozens of files never ended while a storage target was stuck.

**Found by.** The simulator.

**Cause.** A task began again from its first file, and met the target every time. Stuck tasks also held all windows while every limit doubled.

**Fix.** A task that begins again [tries each file first](../stuck-targets.md#a-task-of-many-files), and first restarts are put off only so far.

**Test.** The scenario `stuck-long-tasks`.

**Cost.** A task that begins again uses no strands, and syncs one more page for each file. A grant has one more field.
