# Where the time goes

## The question

With the whole's load on each machine, where does a save or a restart spend the time by which it exceeds `bare`: on busy machines, in a tail, or in waiting?
One machine cannot say, since it has no links, one disk, and no slow members. The smallest cluster that has the whole's load on each machine, and groups of 16+2, is a sixteenth.
The same run must show that every step of the whole can be run from a script, and how long each takes.
