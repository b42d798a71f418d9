# The message of a failed call is private

A call's outcome is recorded in `.sheaf/runs`, and an error's message may name a file in a closed directory. A script read one there as another user.

| option, all reasoned | why not |
| --- | --- |
| close the record like the file's directory | A colleague may write the record that the owner's ranks must read. Where imitating the rights fails, they would wait for ever |
| store a placeholder for the name | Messages also name arrays and parent directories, and a leader that gives up does not know the name |
| store only the status | Ranks that lose their coordinator would get another message than the rest |

So the record has the status and a number, and the message is in a file of mode 600 beside it. Another user gets the right status, with a line that says why there is no more.
It costs one more synced file for each call that fails, and nothing for one that succeeds.
