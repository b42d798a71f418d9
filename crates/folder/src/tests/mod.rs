//! The protocol, step by step in a real folder. A job that dies is a save that is not carried on.

mod changes;
mod claims;
mod encoded;
mod excerpts;
mod images;
mod making_up;
mod objects;
mod reserve;
mod set_aside;
mod sweeping;
mod tidying;

use std::collections::BTreeSet;
use std::fs;
use std::num::NonZero;

use sheaf_core::arrays::Contents;
use sheaf_core::folder::{Description, FilePolicy, Format, Found, flat_image, work_dir};
use sheaf_core::image::Manifest;
use sheaf_core::records::{File, KeptCheckpoint};
use sheaf_core::{
    AttemptId, Call, Checkpoint, Epoch, FileName, ObjectId, Outcome, Report, RunId, SheafError,
};

use super::Save;
use crate::testing::TempFolder;

fn file() -> FileName {
    FileName::new("out/f").unwrap()
}

/// A save of [`file`] by a run of its own, which lacks only its rename.
struct Prepared {
    id: AttemptId,
    save: Save,
    description: Description,
}

impl Prepared {
    async fn rename(&self) -> Result<(), SheafError> {
        self.save.rename(&self.description).await
    }

    async fn commit(&self) -> Outcome {
        self.rename().await?;
        let outcome = self.save.finish(&self.description).await;
        self.save.change.folder.finish_chores().await;
        outcome
    }
}

impl TempFolder {
    /// Two checkpoints are kept. A flat one has as many bytes as its `number` says.
    async fn prepare(&self, number: u64, format: Format) -> Prepared {
        self.prepare_with(number, format, Contents::default()).await
    }

    /// As [`Self::prepare`], for a checkpoint that has these `arrays`.
    async fn prepare_with(&self, number: u64, format: Format, arrays: Contents) -> Prepared {
        self.prepare_as(number, format, arrays, |_| ()).await
    }

    /// As [`Self::prepare_with`], where the test may `amend` the description before it is written.
    async fn prepare_as(
        &self,
        number: u64,
        format: Format,
        arrays: Contents,
        amend: impl FnOnce(&mut Description),
    ) -> Prepared {
        let folder = &self.folder;
        let id = AttemptId { run: RunId(folder.host.random()), call: Call(1) };
        folder.start_run(id.run, false).await.unwrap();
        let base = folder.checkpoints(&file()).unwrap().newest().await.unwrap();
        let options = sheaf_core::folder::FolderOptions { format, ..Default::default() };
        let save = folder.begin_save(id, &file(), base.as_ref(), options).await.unwrap();

        let manifest = ObjectId { attempt: id, epoch: Epoch(1), serial: 0 };
        let mut objects = BTreeSet::from([manifest]);
        if format == Format::Flat {
            save.create_image(number, &arrays).await.unwrap();
            save.seal_image(&Manifest::default(), false).await.unwrap();
            objects.insert(flat_image(id));
        }
        let writer = folder.writer(&save.dir(), manifest, Format::Segments);
        let checkpoint = KeptCheckpoint {
            number: Checkpoint(number),
            attempt: id,
            size: number,
            declared: 0,
            time: 0,
            report: Box::new(Report { checkpoint: Checkpoint(number), ..Report::default() }),
            root: writer
                .root_with(&Manifest::default(), sheaf_store::encode_list(&arrays))
                .await
                .unwrap(),
            arrays: Default::default(),
            replaces: 0,
            lineage: None,
            save: None,
            mark: None,
            pin: None,
            descent: None,
        };
        let mut description = Description {
            origin: None,
            keep_lost_with: None,
            place: Some(save.place().await.unwrap()),
            pinned_before: Default::default(),
            checkpoint,
            policy: FilePolicy { format, keep: NonZero::new(2).unwrap() },
            earlier: base.as_ref().map(Found::numbers_so_far).unwrap_or_default(),
            objects: objects.into_iter().map(|object| (object, 0)).collect(),
        };
        amend(&mut description);
        save.announce().await.unwrap();
        save.describe(&description).await.unwrap();
        Prepared { id, save, description }
    }

    async fn save(&self, number: u64, format: Format) -> Prepared {
        let prepared = self.prepare(number, format).await;
        prepared.commit().await.unwrap();
        prepared
    }

    async fn record(&self) -> File {
        self.folder.checkpoints(&file()).unwrap().record().await.unwrap()
    }

    async fn fail(&self, id: AttemptId, error: SheafError) -> sheaf_core::Outcome {
        self.folder
            .decide(id, || async { Ok(Err(error.clone())) }, |_| std::future::pending())
            .await
    }

    async fn numbers(&self) -> Vec<u64> {
        let numbers = self.folder.checkpoints(&file()).unwrap().numbers().await.unwrap();
        numbers.into_iter().map(|number| number.0).collect()
    }

    /// The number of the checkpoint that the ordinary file is, if there is one.
    fn published(&self) -> Option<u64> {
        fs::metadata(self.path(file().as_str())).ok().map(|found| found.len())
    }

    /// Whether no change is being prepared, none has the turn, and there is no trash.
    async fn is_tidy(&self) -> bool {
        let work = work_dir(&file());
        let names = self.folder.list(&work).await.unwrap();
        let holders = self.folder.list(&format!("{work}/turn")).await.unwrap();
        holders.is_empty() && names.iter().all(|name| name == "turn")
    }
}
