# Stored formats

## The problem

Until 0.2, what was stored was postcard's encoding of the structs in memory. Postcard has no tags, so a field
is known only by its position. A checkpoint's record holds a `Report`, so one more metric made every file's
record unreadable. Manifests and indexes had no version at all. Promise 8 says that from 0.3 on every version
reads what the earlier ones stored, and nothing in the tree would have noticed a break.

## Options

| option | for | against |
| --- | --- | --- |
| postcard, on frozen copies of the structs | the least work, and the fastest to decode | every added field is a new version and another copy of each struct above it |
| Protocol Buffers through prost's derive | tagged fields; already a dependency, for etcd; no `protoc` | every field is optional, so the conversions must check what is required |
| FlatBuffers or Cap'n Proto | no decoding | a schema compiler in the build; every value is validated and converted anyway |
| CBOR or JSON with field names | easy to inspect | a name for each field of 150,000 parts |

Only the first two were measured. We chose prost.

## Numbers

A 4 TB manifest of 15,000 segments and 150,000 parts. `cargo run -p sheaf-format --example manifest_cost`, in
the development profile (`opt-level = 2`) on a busy machine, median of 21. Peaks are bytes allocated, and
include the result but not the input.

| | postcard | the schema |
| --- | --- | --- |
| size | 6.09 MB | 3.94 MB |
| encode | 20 ms, peak 12.6 MB | 20 ms, peak 8.1 MB |
| decode | 13 ms, peak 11.6 MB | 16 ms, peak 16.0 MB |

It is smaller despite the tags, because a segment names its object once and not in every part and stripe.
Decoding holds one copy of the input beside the result, so with the input counted it takes 19.9 MB against 17.7.

## Decisions

- **Lists are `bytes`, not `repeated`.** prost builds every item of a `repeated` field before the caller sees
  one. An empty checkpoint is two bytes of input and over 300 of memory, and a manifest would be in memory
  as schema structs and as real ones at once. The price is that `protoc --decode` shows a list as bytes.
- **A segment is stored in each slice that uses it**, as before. A table of segments would be smaller for an
  image that is cut up, but a short manifest could then name slices × parts parts, and its users list them all.
- **Extents are stored as they are in memory.** Converting would add a pass over every list of tiny pieces. A
  golden file, and a test against prost's own varints, fail if the form in memory changes.
- **The rules of the types stay in `core`**, behind `Checked`, so the wire and the disk cannot disagree on them.
- **`File::commit` is given the measure** of its record, since `core` does not know the stored form.

## Room to grow

A group stores its two lengths and a list of stripes, so 16+2 needs only a looser rule. A layer is a message,
so it can say that its segments interleave. A stripe in a plain file can omit its server. An older reader
would refuse or misread each of these, so after 0.3 is released each needs a new version.

## Wrong guesses

- That checking each item as it is read bounds memory well enough. A checkpoint of five bytes was still valid,
  and 100 KB of them took 17 MB; 20 KB of empty slots in a trailer took 2 MB. An attempt's run is now a required
  field of fixed length, and slots are checked for order as they are read. A test holds floods of short items
  to 80 times their size.
- That copying each nested list was harmless. It copied a manifest twice, for a peak of 19.9 MB. The layers now
  share one copy.

## The second version

One change brought [lists of arrays at the root](arrays.md#the-list-left-the-catalog) and [tables of blocks](compression.md).

**A value gets the earliest version that reads it rightly.** Always writing 2 would have been simpler. But every commit writes old checkpoints' records again, and a lab that mixes
versions would have lost plain checkpoints for no reason. The root says whether its manifest has a table, because a record of version 1 would let an earlier program count a checkpoint
that it cannot read towards `keep`, and in the end delete it.

The build of ca33f09e was run on what this version had stored. In a folder it refused the checkpoint, saved three more above it, and let none expire. On servers `ls`, `import`, `rm`,
`purge` and `recover` all said to upgrade. Twenty seconds of its maintenance and a lost catalog changed no object, and this version then read everything.

**The table is part of the blob**, and not a third field of the entry. So `put_window`, `footprint` and everything that moves or rebuilds stripes kept their shapes.

**Index maps** will need no further version. The map is an array of integers like any other, in the same checkpoint, so it is inherited, repaired, compressed and copied with no new code.
If ranks only use it to find their cells, nothing else is stored. If an array is to lie in the map's order, its item in `V` names the map, in a new tag, and takes a new code for its element type.
A reader that does not know the code refuses that list, and no other. It still repairs the checkpoint, since repair copies a list without decoding it. An entry whose extents are a shared map's would
leave its own empty, which every reader refuses in the same way.

**Pins** on servers are a field of the checkpoint in `F`, and a record that has one must say version 2, so that no reader of version 1 lets it expire. That holds only if pins come before version 2 is released.
Afterwards they must be written so that a reader who does not know them does no harm. In a folder a description never changes, so there a pin is a file in `FILE.sheaf/N/`.
5,000 pinned checkpoints take about 1.5 of a record's 2 MiB, now that no list is in it. Keeping a save quick beside them needs records of their own, under a new key.
