# Cells that no rank holds, and the interface of maps

## The problem

An ocean model gave its array a `_FillValue`, and no rank held the land. If every rank listed the array, the land read as 0, which is a valid temperature.
Only an array that some rank omitted got its fill value. There the ranks told each other of their boxes, 2,048 in a call, and then wrote the gaps themselves.

Maps need the same two things, a fill value and "inherits nothing", with millions of gaps.

## Options

| option | verdict |
| --- | --- |
| Have the ranks find and write the gaps of every array | No. They cannot know whether the save inherits until the root has opened the file. A map of a million runs would take 500 calls to survey. A land mask would be written, with parity, in every save |
| Have each reader look at the list of arrays | No. Reads of plain pieces, MPI-IO and the aggregators never see that list, and a later save of pieces has none |
| Keep the fills in the manifest, as a layer under all the others | Chosen. Every reader already paints layers through `Image`, and a flat save already copies all that it inherits |

A fill is a range and a pattern of up to 16 bytes. The pattern is aligned to the file's offsets, and not to the range, so that cutting a manifest to a task needs no arithmetic.
An array that inherits nothing is a hole that is cut in the old manifest. That removed the ranks' filling, and the memory that they repeated. The survey stays only to name a missing cell in a refusal.

A manifest has fills only if its save leaves a gap, and its oldest layer is not dense. Such a manifest has version 3, so an earlier build refuses it, where it would have read zeros.

## What it costs

- A restart on another grid of an image with fills is not scattered, since ranks can clear their pieces only with zeros. It goes by ranges.
- A window that meets a fill is painted first and then overwritten, which is one more pass over memory.
- `flat` writes the fills out. They are then ordinary bytes, so a later change of `_FillValue` cannot reach them there, and [is refused](#when-the-value-changes).

Neither time has been measured.

## A wrong guess

The first version gave fills to every checkpoint that had a list of arrays, an imported one too. But a hole in an imported file is zeros that a sparse copy has left out, so it must stay zero.

## When the value changes

Three cases gave a wrong cell with no error. A flat file kept -9 after a save gave -5. Every store kept -9 after a save gave none, since a save replaced only the fills that it had.
And the wrong guess above had a twin: the *next* partial save painted its fill under an import's holes. All were weighed by reasoning, and only the last option was built.

| option for a flat file | verdict |
| --- | --- |
| Replace each cell that equals the old value | No. A rank may have saved that very value, and it must be inherited |
| Write the fill, but leave it out of the index | It would refuse nothing. But a window's checksums cover all that it writes, so each task would need two lists of extents. Painting first, in tasks of their own, would let a replaced writer put a fill over data |
| Refuse every partial save whose value differs from its base's | No. A whole save with attributes, followed by partial ones without, is right today and would fail |
| The same, if the base has a cell with the old value | No. The root would read the array, and a model that writes its own land values would still be refused |
| Record in the manifest which fills were stored as bytes, and which ranges have been wholly held. Refuse only for the former | Chosen. The second list also keeps fills from an import, and spares readers the painting of arrays that have no gaps |

Both lists go by whole arrays. So a flat array that only several partial saves have covered together is still taken to have such cells.
A flat checkpoint from a build that had fills but not these lists is taken to have none.

## Maps

A map keeps its runs of consecutive ids, sorted, with a digest, so that a repeated call hashes 32 bytes for it. A block with a map is one more kind of step in `Rows`.
It is still expanded into the rank's table, at 24 bytes a run for each array and level. Storing the cells as they lie is the next step, and needs no change of this interface.

`sheaf_array` must keep its size and members, so C had three choices.

| choice | verdict |
| --- | --- |
| A list of mappings that the job keeps, by the arrays' names | No. Two blocks of one array could not have two maps, and a forgotten entry would change a later call |
| A pointer in `start` | No. A freed map, or an old program's garbage, would be followed |
| A number in `start`, with a mark in `count` | Chosen. A number is never used again, so each of those gets an error |
