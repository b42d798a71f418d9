//! What earlier and later versions of Sheaf store.

use std::fs;

use prost::Message;
use sheaf_core::image::{Entry, Manifest};
use sheaf_core::records::{File, MaintenanceOwner, Run};
use sheaf_core::{Checkpoint, Report};
use sheaf_format::server::{Stamp, Unreadable};
use sheaf_format::{FormatError, Stored};

use crate::{golden, samples};

/// A length-delimited field.
fn field(tag: u8, contents: &[u8]) -> Vec<u8> {
    [&[tag << 3 | 2, contents.len().try_into().unwrap()], contents].concat()
}

/// The record of a run whose call 7 saved checkpoint 50, put together by hand.
fn run_with(metrics: &[u8]) -> Vec<u8> {
    let report = [vec![1 << 3, 50], field(6, metrics)].concat();
    let decision = [vec![1 << 3, 7], field(2, &report)].concat();
    [b"SR\x01".to_vec(), field(1, b"ocean"), field(2, &decision)].concat()
}

#[test]
fn a_new_metric_changes_no_stored_bytes_and_breaks_no_reader() {
    /// The metrics of a later version, which has added two.
    #[derive(Message)]
    struct LaterMetrics {
        #[prost(uint64, tag = 1)]
        pieces: u64,
        #[prost(double, tag = 500)]
        joules: f64,
        #[prost(string, repeated, tag = 501)]
        slow_servers: Vec<String>,
    }
    let report = Report { checkpoint: Checkpoint(50), pieces: 8, ..Report::default() };
    let run = samples::run(Some(Ok(report)), None);

    let unused = LaterMetrics { pieces: 8, ..LaterMetrics::default() };
    assert_eq!(run_with(&unused.encode_to_vec()), run.encode());
    let used = LaterMetrics { pieces: 8, joules: 1.5, slow_servers: vec!["s1".into()] };
    assert_eq!(Run::decode(&run_with(&used.encode_to_vec())), Ok(run));
}

#[test]
fn what_0_2_stored_is_refused_with_advice() {
    let old = |name| fs::read(golden::folder("0.2").join(name)).unwrap();
    let stamp = Stamp::from_file(&old("stamp-file.bin")).unwrap_err();
    assert_eq!(stamp, Unreadable::TooOld);
    for message in [
        stamp.to_string(),
        Manifest::decode(&old("manifest.bin")).unwrap_err().to_string(),
        Vec::<Entry>::decode(&old("index.bin")).unwrap_err().to_string(),
        File::decode(&old("file.bin")).unwrap_err().to_string(),
    ] {
        assert!(message.contains("run `sheaf export` with 0.2"), "{message}");
    }
}

#[test]
fn one_kind_of_value_is_not_taken_for_another() {
    assert!(matches!(
        MaintenanceOwner::decode(&File::default().encode()),
        Err(FormatError::Damaged(..))
    ));
}
