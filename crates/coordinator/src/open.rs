//! Opening an attempt in the catalog, and preparing the folder for it if there is one.

use std::collections::BTreeSet;

use sheaf_catalog::{CatalogError, Opened};
use sheaf_core::folder::{Format, flat_path};
use sheaf_core::records::{KeptCheckpoint, Purpose};
use sheaf_core::{FileName, SheafError, Status, timeouts};
use sheaf_net::{InjectedBug, Step};
use sheaf_store::Folder;

use crate::attempt::Attempt;
use crate::context::Context;

impl Attempt<'_> {
    /// Opens the attempt, and gives the checkpoints that it holds.
    pub async fn open(
        &mut self,
        file: &FileName,
        purpose: Purpose,
    ) -> Result<Vec<KeptCheckpoint>, SheafError> {
        let Context { host, cluster, folder, .. } = self.context;
        let Opened { holds, policy, file_policy } = self.open_with_quorum(file, purpose).await?;
        self.is_open = true;
        if let Some(folder) = folder {
            self.file_policy = cluster.folder.map(|asked| asked.policy_for(file, file_policy));
            let prepare = self.prepare(folder, file, purpose, &holds);
            self.lease().during(prepare).await?;
        } else {
            let unset = || Status::Unavailable.because("no server of this cluster has started yet");
            self.policy = policy.ok_or_else(unset)?;
        }
        host.step(Step::Opened).await;
        Ok(holds)
    }

    /// Retries while too few servers confirm the catalog, for as long as any later step would.
    async fn open_with_quorum(
        &self,
        file: &FileName,
        purpose: Purpose,
    ) -> Result<Opened, SheafError> {
        let Context { host, ledger, .. } = self.context;
        let open = async {
            let mut retries = self.retry.start(1);
            loop {
                match ledger.open(self.id, file, purpose, timeouts::lease(self.silence)).await {
                    Err(error) if error == CatalogError::NoQuorum.into() => {
                        retries.wait_or_fail(error).await?
                    }
                    opened => return opened,
                }
            }
        };
        // The catalog may have the attempt open all this while. If it has not, a renewal does nothing.
        let keep_renewing = async {
            loop {
                host.sleep(self.lease().every).await;
                self.retry.watch(ledger.renew(self.id, &BTreeSet::new())).await;
            }
        };
        tokio::select! {
            biased;
            opened = open => opened,
            never = keep_renewing => never,
        }
    }

    /// Gets the folder ready for an attempt that has just been opened, and `holds` these checkpoints.
    async fn prepare(
        &self,
        folder: &Folder,
        file: &FileName,
        purpose: Purpose,
        holds: &[KeptCheckpoint],
    ) -> Result<(), SheafError> {
        let is_writing = matches!(purpose, Purpose::Save(_) | Purpose::Draft);
        if is_writing && self.format() == Format::Flat {
            flat_path(file)?;
        }
        if self.context.ledger.read_only_reason().is_some() {
            return Ok(());
        }
        // The job that committed the newest checkpoint may have died before publishing it.
        if let (Format::Flat, Some(newest)) = (self.format(), holds.last()) {
            match is_writing {
                true if self.context.host.has_bug(InjectedBug::LateRename) => {}
                true => self.retry_in_folder(|| folder.publish(newest.attempt, file)).await?,
                false => _ = folder.publish(newest.attempt, file).await,
            }
        }
        if is_writing { self.retry_in_folder(|| folder.begin(self.id)).await } else { Ok(()) }
    }
}
