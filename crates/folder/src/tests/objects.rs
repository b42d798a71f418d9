//! Writing and reading the files in a checkpoint's directory.

use std::fs;

use sheaf_core::folder::{Format, flat_image};
use sheaf_core::image::{Blob, Index};
use sheaf_core::{ByteRange, ObjectId, Status};

use crate::image::unsealed_path;
use crate::testing::{OBJECTS, TempFolder, attempt, content, extents, object, put_window};

#[test]
fn any_span_of_a_window_reads_back_in_both_formats() {
    let temp = TempFolder::new();
    temp.run(async {
        let unsealed = temp.path(&unsealed_path(OBJECTS, attempt(1)));
        fs::write(&unsealed, [0; 1000]).unwrap();
        for (serial, format) in [(0, Format::Segments), (1, Format::Flat)] {
            let (writer, reader) = (temp.writer(object(serial), format), temp.reader());
            put_window(&*writer, 1, extents(&[(0, 7)])).await;
            let entry = put_window(&*writer, 1, extents(&[(10, 100), (300, 1), (500, 99)])).await;
            if format == Format::Flat {
                fs::rename(&unsealed, temp.path_of(flat_image(attempt(1)))).unwrap();
            }
            let expected = content(1, &entry.extents);
            for (start, end) in [(0, 200), (0, 1), (63, 65), (64, 128), (99, 102), (199, 200)] {
                let span = ByteRange::new(start, end);
                let chunks = reader.read_entry(&entry, span, None).await.unwrap();
                assert_eq!(chunks.concat(), expected[span.indices()], "{format} {span:?}");
            }
        }
    });
}

#[test]
fn a_segment_names_its_file_and_stores_only_a_long_index_there() {
    let temp = TempFolder::new();
    temp.run(async {
        for (serial, windows) in [(0, 1), (1, 40)] {
            let (writer, mut entries) = (temp.writer(object(serial), Format::Segments), vec![]);
            for window in 0..windows {
                entries.push(put_window(&*writer, 1, extents(&[(100 * window + 5, 10)])).await);
            }
            let segment = writer.finish(&entries, &[]).await.unwrap();
            assert_eq!(matches!(segment.index, Index::Stored(_)), windows > 1);
            assert_eq!(
                (segment.hull, segment.bytes),
                (ByteRange::new(5, 100 * windows - 85), 10 * windows)
            );
            assert!(segment.parts.iter().map(|part| part.object).eq([object(serial)]));
            assert_eq!(temp.reader().entries(&segment).await.unwrap(), entries);
        }
    });
}

#[test]
fn a_changed_byte_spoils_its_own_block_and_no_other() {
    let temp = TempFolder::new();
    temp.run(async {
        let writer = temp.writer(object(0), Format::Segments);
        let entry = put_window(&*writer, 1, extents(&[(0, 192)])).await;
        let mut file = fs::read(temp.path_of(object(0))).unwrap();
        file[100] ^= 1;
        fs::write(temp.path_of(object(0)), file).unwrap();
        let reader = temp.reader();
        for (offset, status) in [(63, None), (64, Some(Status::Corrupt)), (128, None)] {
            let read = reader.read_entry(&entry, ByteRange::at(offset, 1), None).await;
            assert_eq!(read.err().map(|error| error.status), status, "at {offset}");
        }
    });
}

#[test]
fn a_file_that_is_cut_short_or_removed_is_corrupt() {
    let temp = TempFolder::new();
    temp.run(async {
        let blob = temp.writer(object(0), Format::Segments).put(vec![1; 99].into()).await.unwrap();
        let status = async |blob: &Blob| temp.reader().read_whole(blob).await.unwrap_err().status;
        fs::write(temp.path_of(object(0)), [1; 98]).unwrap();
        assert_eq!(status(&blob).await, Status::Corrupt);
        temp.folder.check_objects(OBJECTS, &[object(0)].into()).await.unwrap();
        fs::remove_file(temp.path_of(object(0))).unwrap();
        assert_eq!(status(&blob).await, Status::Corrupt);
        assert!(temp.folder.check_objects(OBJECTS, &[object(0)].into()).await.is_err());
    });
}

#[test]
fn a_stale_writer_can_neither_reuse_a_name_nor_outlive_its_attempt() {
    let temp = TempFolder::new();
    temp.run(async {
        let put = async |object: ObjectId, byte| {
            temp.writer(object, Format::Segments).put(vec![byte; 9].into()).await
        };
        let first = put(object(0), 1).await.unwrap();
        assert!(put(object(0), 2).await.is_err());
        assert_eq!(temp.reader().read_whole(&first).await.unwrap(), [1; 9]);
        fs::remove_dir_all(temp.path(OBJECTS)).unwrap();
        assert_eq!(put(object(1), 3).await.unwrap_err().status, Status::Unavailable);
        assert!(!temp.path(OBJECTS).exists());
    });
}
