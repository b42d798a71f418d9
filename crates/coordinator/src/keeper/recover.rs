//! Rebuilding a lost or outdated catalog from the servers' copies of it.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use sheaf_catalog::Recovery;
use sheaf_core::catalog_log::{History, Policy, best_copy};
use sheaf_core::message::server::{DescribeCopy, FetchCopy};
use sheaf_core::{Failure, ServerId, Status};

use super::Keeper;
use crate::Context;

/// What a recovery did.
#[derive(Debug, Clone, PartialEq, Eq, serde::Serialize)]
pub struct Recovered {
    /// The server whose copy the catalog now has, or none if the catalog lacked nothing.
    pub source: Option<ServerId>,
    /// The servers in service that did not answer.
    pub missing: BTreeSet<ServerId>,
}

impl Keeper {
    /// Rebuilds the catalog, unless it has all that the servers have. Calls in progress then fail,
    /// and may be made again.
    ///
    /// # Errors
    /// If the catalog or too many servers do not answer. It is always safe to try again.
    pub async fn recover(&self) -> Result<Recovered, Failure> {
        let ledger = &self.context.ledger;
        let (histories, missing) = self.describe_copies(None).await?;
        let positions: Vec<_> = histories.values().map(History::position).collect();
        if self.persistently(|| ledger.is_current(&self.context.cluster.id, &positions)).await? {
            return Ok(Recovered { source: None, missing });
        }
        let recovery = self.persistently(|| ledger.begin_recovery()).await?;
        // No copy can move any more, so these are final.
        let (histories, missing) = self.describe_copies(Some(recovery.mark())).await?;
        let source = best_copy(&histories).expect("most servers have answered");
        self.persistently(|| recovery.clear()).await?;
        let policy = self.restore(&recovery, source, &histories[&source]).await?;
        let newest = histories.values().fold(0, |newest, history| history.generation.max(newest));
        let finish = || recovery.finish(&histories[&source], policy.clone(), newest);
        self.persistently(finish).await?;
        tracing::warn!(event = "recovery", server = source.0, "rebuilt the catalog from a copy");
        // Reading it has the servers take in the new generation.
        self.snapshot().await.map(|_| Recovered { source: Some(source), missing })
    }

    /// The history of each server that answers, and the servers in service that do not. Most of the
    /// former must find `mark` in their own catalog.
    async fn describe_copies(
        &self,
        mark: Option<&str>,
    ) -> Result<(BTreeMap<ServerId, History>, BTreeSet<ServerId>), Failure> {
        let Context { cluster, servers, .. } = &self.context;
        let describe = async |id| Some((id, servers.ask(id, DescribeCopy).await?.ok()?));
        let answers = join_all(cluster.servers.iter().map(|server| describe(server.id))).await;
        let answers: BTreeMap<_, _> = answers.into_iter().flatten().collect();
        let in_service = cluster.servers.iter().filter(|server| !server.retired);
        let (present, absent): (Vec<_>, Vec<_>) =
            in_service.partition(|server| answers.contains_key(&server.id));
        let named = answers.values().flat_map(|answer| answer.in_service.iter().copied());
        let unlisted: BTreeSet<_> = named.filter(|id| cluster.server(*id).is_none()).collect();
        let lost_domains: BTreeSet<_> = absent.iter().map(|server| server.domain()).collect();
        let missing: BTreeSet<_> =
            absent.iter().map(|one| one.id).chain(unlisted.clone()).collect();
        // A commit is on a quorum if that could be reached, and in any case on more failure domains
        // than parity covers.
        let is_beyond_parity = lost_domains.len() + unlisted.len() > cluster.parity.into();
        if present.is_empty() || (missing.len() >= present.len() && is_beyond_parity) {
            let remedy = match unlisted.first() {
                Some(id) => format!("This cluster file is out of date: it lacks server {id}"),
                None => "Start them, with an empty folder where the disk is lost".into(),
            };
            return Err(servers.explain(Status::Unavailable.because(format!(
                "only {} of {} servers answer, and the others may have newer checkpoints. {remedy}",
                present.len(),
                present.len() + missing.len()
            ))));
        }
        let marked = answers.values().filter(|answer| answer.outdated.as_deref() == mark).count();
        if mark.is_some() && marked <= answers.len() / 2 {
            return Err(Status::Unavailable.because(format!(
                "only {marked} of {} servers reach the catalog that this cluster file names, so the \
                 file may be out of date",
                answers.len()
            )));
        }
        Ok((answers.into_iter().map(|(id, answer)| (id, answer.history)).collect(), missing))
    }

    /// Copies the records of `source` into the catalog, and gives the policy that goes with them.
    async fn restore(
        &self,
        recovery: &Recovery<'_>,
        source: ServerId,
        history: &History,
    ) -> Result<Option<Policy>, Failure> {
        let mut after = None;
        loop {
            let page = self.context.servers.ask(source, FetchCopy { after }).await;
            let page = page.and_then(Result::ok).filter(|page| page.position == history.position());
            let page = page.ok_or_else(|| {
                Status::Unavailable.because(format!("server {source} failed during the recovery"))
            })?;
            let Some((last, _)) = page.records.last() else { return Ok(page.policy) };
            self.persistently(|| recovery.restore(&page.records)).await?;
            after = Some(last.clone());
        }
    }
}
