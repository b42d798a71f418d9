use std::fs;

use sheaf_core::folder::{Format, flat_image};
use sheaf_core::image::{Blob, Index};
use sheaf_core::{ByteRange, FileName, ObjectId, Status};

use crate::testing::{TempFolder, attempt, content, extents, object, put_window};

#[test]
fn any_span_of_a_window_reads_back_in_both_formats() {
    let temp = TempFolder::new();
    temp.run(async {
        temp.folder.create_image(attempt(1), &FileName::new("f").unwrap(), 1000).await.unwrap();
        for (serial, format) in [(0, Format::Segments), (1, Format::Flat)] {
            let (writer, reader) =
                (temp.folder.writer(object(serial), format), temp.folder.reader());
            put_window(&*writer, 1, extents(&[(0, 7)])).await;
            let entry = put_window(&*writer, 1, extents(&[(10, 100), (300, 1), (500, 99)])).await;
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
            let (writer, mut entries) =
                (temp.folder.writer(object(serial), Format::Segments), vec![]);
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
            assert_eq!(temp.folder.reader().entries(&segment).await.unwrap(), entries);
        }
    });
}

#[test]
fn a_changed_byte_spoils_its_own_block_and_no_other() {
    let temp = TempFolder::new();
    temp.run(async {
        let writer = temp.folder.writer(object(0), Format::Segments);
        let entry = put_window(&*writer, 1, extents(&[(0, 192)])).await;
        let mut file = fs::read(temp.path_of(object(0))).unwrap();
        file[100] ^= 1;
        fs::write(temp.path_of(object(0)), file).unwrap();
        let reader = temp.folder.reader();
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
        let blob =
            temp.folder.writer(object(0), Format::Segments).put(vec![1; 99].into()).await.unwrap();
        let status =
            async |blob: &Blob| temp.folder.reader().read_whole(blob).await.unwrap_err().status;
        fs::write(temp.path_of(object(0)), [1; 98]).unwrap();
        assert_eq!(status(&blob).await, Status::Corrupt);
        temp.folder.confirm([object(0)].into()).await.unwrap();
        temp.folder.delete(object(0)).await.unwrap();
        assert_eq!(status(&blob).await, Status::Corrupt);
        assert!(temp.folder.confirm([object(0)].into()).await.is_err());
    });
}

#[test]
fn a_stale_writer_can_neither_reuse_a_name_nor_outlive_its_attempt() {
    let temp = TempFolder::new();
    temp.run(async {
        let put = async |object: ObjectId, byte| {
            temp.folder.writer(object, Format::Segments).put(vec![byte; 9].into()).await
        };
        let first = put(object(0), 1).await.unwrap();
        assert!(put(object(0), 2).await.is_err());
        assert_eq!(temp.folder.reader().read_whole(&first).await.unwrap(), [1; 9]);
        temp.folder.delete_attempt(attempt(1)).await.unwrap();
        assert_eq!(put(object(1), 3).await.unwrap_err().status, Status::Unavailable);
        assert_eq!(temp.folder.attempts().await.unwrap(), [attempt(2)].into());
    });
}

#[test]
fn a_flat_file_appears_when_it_is_published_and_an_older_one_never_comes_back() {
    let (temp, file) = (TempFolder::new(), FileName::new("out/f").unwrap());
    let expected = |call| [&[0; 2], &content(call, &extents(&[(2, 5)]))[..], &[0; 3]].concat();
    temp.run(async {
        for call in [1, 2] {
            let image = temp.folder.create_image(attempt(call), &file, 10).await.unwrap();
            let writer =
                temp.folder.writer(ObjectId { attempt: attempt(call), ..object(0) }, Format::Flat);
            put_window(&*writer, call, extents(&[(2, 5)])).await;
            assert_eq!(writer.close().await.unwrap()[0].object, flat_image(attempt(call)));
            temp.folder.stage(&image).await.unwrap();
            assert_eq!(fs::read(temp.path("out/f")).ok(), (call == 2).then(|| expected(1)));
            temp.folder.publish(attempt(call), &file).await.unwrap();
        }
        temp.folder.publish(attempt(1), &file).await.unwrap();
        assert_eq!(fs::read(temp.path("out/f")).unwrap(), expected(2));
        temp.folder.unpublish(attempt(2), &file).await.unwrap();
        assert!(!temp.path("out/f").exists());
    });
}

#[test]
fn a_directory_in_the_way_of_a_flat_file_is_found_before_the_commit() {
    let (temp, file) = (TempFolder::new(), FileName::new("f").unwrap());
    fs::create_dir(temp.path("f")).unwrap();
    let error = temp.run(temp.folder.create_image(attempt(1), &file, 10)).err().unwrap();
    assert_eq!(error.status, Status::Invalid);
}
