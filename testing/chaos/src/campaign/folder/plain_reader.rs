//! Reads `DIR/FILE` as any program would, and records that as a load by a job of one rank.
//!
//! So it is held to what a load is: one whole checkpoint that was committed, and no older than any
//! that a rank or an earlier look has seen.

use std::time::Duration;
use std::{fs, thread};

use anyhow::Result;
use fastrand::Rng;
use sheaf_core::{Rank, Status};
use sheaf_fs::if_present;

use super::FolderCampaign;
use crate::campaign::plan::RECORDS;
use crate::check::expected;
use crate::layout::{Layout, Pattern, SIGNATURE};
use crate::record::{Answer, Event, PLAIN_READER, Promise, Recorder, Request, Who, now};

impl FolderCampaign {
    /// Looks at the jobs' files until the campaign is over.
    pub(super) fn read_plainly(&self, random: &mut Rng) -> Result<()> {
        let recorder = Recorder::create(&self.dir.join(RECORDS), PLAIN_READER)?;
        let who = Who {
            run: 0,
            rank: Rank(0),
            size: 1,
            node: PLAIN_READER.into(),
            keep: 2,
            in_folder: true,
        };
        recorder.note(Event::Started(who))?;
        while !self.is_over() {
            thread::sleep(Duration::from_millis(random.u64(..300)));
            self.look_at(self.slots[random.usize(..self.slots.len())].file, &recorder)?;
        }
        recorder.note(Event::Left)
    }

    fn look_at(&self, file: &str, recorder: &Recorder) -> Result<()> {
        let began = now();
        let bytes = if_present(fs::read(self.clients.audit_store().join(file)))?;
        let span = bytes.as_ref().map_or(0, |bytes| bytes.len() as u64).max(SIGNATURE.length);
        let layout = Layout { pattern: Pattern::Blocks, span, seed: 0 };
        let too_short = || Promise::NoMixing.broken(format!("{file} has no signature"));
        let read =
            |bytes: Vec<u8>| expected(Answer::UNNUMBERED, &bytes, &layout.to_load(Rank(0), 1));
        let answer = bytes.map(|bytes| read(bytes).ok_or_else(too_short)).transpose()?;
        recorder.note_at(
            began,
            Event::Entered(Request::Load { file: file.into(), number: None, layout }),
        )?;
        recorder
            .note(Event::Returned(answer.ok_or(Status::NotCommitted.because("no such file"))))?;
        recorder.count("looks at a flat file", 1)
    }
}
