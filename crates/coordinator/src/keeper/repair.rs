//! Giving kept checkpoints their full redundancy back.
//!
//! A repair is an attempt like any other, that declares nothing: it secures the manifests of a
//! file's checkpoints, and commits by pointing each checkpoint at its mended manifest.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicBool;

use sheaf_core::image::Part;
use sheaf_core::message::server::Health;
use sheaf_core::records::{File, Kept, Purpose};
use sheaf_core::{Failure, FileName, ServerId, Status};

use super::Keeper;
use crate::attempt::Attempt;
use crate::secure::Fallback;

/// What a file lacks of its full redundancy.
#[derive(Default)]
struct Damage {
    parts: BTreeSet<Part>,
    /// The size of checkpoints whose manifests cannot be read, so that nothing is known of them.
    unknown_bytes: u64,
}

impl Damage {
    fn bytes(&self) -> u64 {
        self.parts.iter().map(|part| part.bytes).sum::<u64>() + self.unknown_bytes
    }
}

impl Keeper {
    /// How each server is, of those that answer.
    pub async fn server_health(&self) -> BTreeMap<ServerId, Health> {
        self.context.servers.health().await
    }

    /// How many stored bytes of kept checkpoints no server in service can vouch for just now.
    pub async fn degraded_bytes(&self) -> Result<u64, Failure> {
        // The catalog may move on, and the reclaiming with it, while the servers are asked.
        const TRIES: usize = 3;
        let (mut snapshot, mut bytes) = (self.snapshot().await?, 0);
        for _ in 0..TRIES {
            bytes = 0;
            for file in snapshot.files.values() {
                bytes += self.damage(file).await.bytes();
            }
            if bytes == 0 {
                break;
            }
            let before = std::mem::replace(&mut snapshot, self.snapshot().await?);
            if before.commits == snapshot.commits {
                break;
            }
        }
        Ok(bytes)
    }

    async fn damage(&self, file: &File) -> Damage {
        let (reader, mut damage) = (self.context.reader(), Damage::default());
        for Kept { root, declared, .. } in &file.kept {
            damage.parts.extend(&root.parts);
            match reader.manifest(root).await {
                Ok(manifest) => damage.parts.extend(manifest.parts()),
                Err(_) => damage.unknown_bytes += declared.max(&1),
            }
        }
        let lacking = self.context.servers.confirm(damage.parts.iter().copied()).await;
        damage.parts.retain(|part| {
            self.context.is_retired(part.server)
                || lacking.contains_key(&(part.server, part.object))
        });
        damage
    }

    /// Repairs every file that lacks anything on a server that is not `excused`, yielding to other
    /// jobs while they are `busy`. Says whether there was nothing to do.
    pub(super) async fn repair(
        &self,
        excused: BTreeSet<ServerId>,
        busy: &AtomicBool,
    ) -> Result<bool, Failure> {
        let (mut result, mut degraded) = (Ok(true), 0);
        let down_before = self.context.servers.down();
        for (name, file) in self.snapshot().await?.files {
            let damage = self.damage(&file).await;
            degraded += damage.bytes();
            let lacking = damage.parts;
            if let Err(failure) = self.require_listed(&name, &lacking) {
                result = Err(failure);
                continue;
            }
            let just_went_down =
                |id| self.context.servers.is_down(id) && !down_before.contains(&id);
            if lacking
                .iter()
                .any(|part| !excused.contains(&part.server) && !just_went_down(part.server))
            {
                (self.tell)(Some(degraded));
                tracing::info!(event = "degraded", file = %name, parts = lacking.len(), "repairing");
                result = self.repair_file(&name, busy).await.and(result);
            }
            result = result.map(|nothing_to_do| nothing_to_do && lacking.is_empty());
        }
        (self.tell)(Some(degraded));
        result
    }

    async fn repair_file(&self, name: &FileName, busy: &AtomicBool) -> Result<(), Failure> {
        let (attempt, holds) = self.begin(name, Purpose::Repair).await?;
        let mut attempt = Attempt { yielding: Some(busy), ..attempt };
        let repaired = secure_and_repoint(&mut attempt, name, holds).await;
        self.end(attempt.id, repaired).await
    }

    /// A server that is not in this keeper's list is not lost: the list may be out of date.
    fn require_listed(&self, name: &FileName, parts: &BTreeSet<Part>) -> Result<(), Failure> {
        match parts.iter().find(|part| self.context.cluster.server(part.server).is_none()) {
            Some(Part { server, .. }) => Err(Status::Invalid.because(format!(
                "{name} has parts on server {server}, which is not in this host's cluster file. \
                 Bring the file up to date; if the server is gone for good, list it as retired"
            ))),
            None => Ok(()),
        }
    }
}

async fn secure_and_repoint(
    attempt: &mut Attempt<'_>,
    name: &FileName,
    holds: Vec<Kept>,
) -> Result<(), Failure> {
    let began = attempt.context.host.now();
    let lease = attempt.lease_holder();
    let (mut readable, mut manifests) = (Vec::new(), Vec::new());
    let secured = async {
        for kept in holds {
            match attempt.context.reader().manifest(&kept.root).await {
                Ok(manifest) => {
                    readable.push(kept);
                    manifests.push(manifest);
                }
                Err(why) => {
                    let (event, checkpoint) = ("unmendable", kept.number.0);
                    tracing::error!(event, file = %name, checkpoint, reason = %why, "cannot repair")
                }
            }
        }
        attempt.secure(manifests, Fallback::Leave).await
    };
    let roots = lease.during(secured).await?;
    let repoint = |file: &mut File| {
        readable.iter().zip(&roots).for_each(|(kept, root)| file.repair(kept, root));
        Ok(())
    };
    let mended = attempt.commit(name, repoint).await?.mended;
    let (id, seconds) = (attempt.id, (attempt.context.host.now() - began).as_secs_f64());
    tracing::info!(event = "repair", attempt = %id, file = %name, mended, seconds, "repaired");
    Ok(())
}
