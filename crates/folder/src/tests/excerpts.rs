//! Reading a part of an index that has a directory.

use sheaf_core::ByteRange;
use sheaf_core::band::Band;
use sheaf_core::extents::Extents;
use sheaf_net::Budget;
use sheaf_store::{Excerpt, Image};

use super::*;
use crate::testing::{content, extents, object, put_window};

/// The levels of two fields by one map, whose cells are in many patterns.
fn levels() -> Extents {
    let mut map = Extents::default();
    for id in 0..4000 {
        map.push(ByteRange::at(5 * id + id * id % 3, 1));
        if id % 100 == 99 {
            map.share();
        }
    }
    let mut levels = Extents::default();
    levels.push_laps(&map, 7, 2, 40_000, 3);
    levels.push_laps(&map, 130_000, 1, 20_000, 2);
    levels
}

#[test]
fn an_excerpt_has_the_entries_of_its_range_and_reads_little_else() {
    let (temp, levels) = (TempFolder::new(), levels());
    temp.run(async {
        let (writer, mut entries) = (temp.writer(object(0), Format::Segments), Vec::new());
        for start in (0..levels.bytes()).step_by(333) {
            entries.push(put_window(&*writer, 1, levels.slice(ByteRange::at(start, 333))).await);
        }
        let segment = writer.finish(&entries, &[]).await.unwrap();
        assert!(segment.has_directory && segment.index.length() < levels.count() as u64);
        assert_eq!(temp.reader().entries(&segment).await.unwrap(), entries);

        for (start, length, room) in (0..180_000)
            .step_by(7001)
            .zip([1, 900, 4000].repeat(9))
            .map(|(start, length)| (start, length, length / 4))
        {
            let (reader, needed) = (temp.reader(), ByteRange::at(start, length));
            let excerpt = Excerpt::read(&*reader, &segment, needed, room).await.unwrap();
            let meeting =
                entries.iter().filter(|it| it.extents.hull().intersect(excerpt.range).is_some());
            assert!(excerpt.range.contains(needed) && meeting.eq(&excerpt.entries), "{needed}");
            assert!(reader.traffic() < segment.index.length() / 3, "{needed}");
        }

        let manifest = Manifest::unfilled(vec![vec![Band::whole(segment)]]);
        let image = Image::with_index_memory(temp.reader(), manifest, 3);
        for start in (0..180_000).step_by(3001) {
            let mut window = vec![1; 3001];
            image
                .read(&extents(&[(start, 3001)]), &mut window, &Budget::new(1 << 20))
                .await
                .unwrap();
            let mut expected = vec![0; 3001];
            for range in levels.within(ByteRange::at(start, 3001)) {
                let place = ByteRange::at(range.start - start, range.len()).indices();
                expected[place].copy_from_slice(&content(1, &Extents::from_iter([range])));
            }
            assert!(window == expected, "{start}");
        }
    });
}
