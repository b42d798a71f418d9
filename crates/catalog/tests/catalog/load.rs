//! Clients that keep writing while members fail, and check every answer against what they know.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use sheaf_catalog::{Catalog, Version};

use crate::meaning::{get, set};
use crate::rig::Rig;

const WRITERS: usize = 8;

/// Each writer counts up under a key of its own, through a client of its own.
pub struct Load<'a> {
    rig: &'a Rig,
    /// The highest count that each writer has had acknowledged, or has read.
    known: [Cell<u64>; WRITERS],
}

impl<'a> Load<'a> {
    /// Runs `faults` under load. Every writer makes progress before them, and after.
    pub async fn during(rig: &'a Rig, faults: impl AsyncFnOnce(&Self)) {
        let load = Self { rig, known: Default::default() };
        let story = async {
            load.progress().await;
            faults(&load).await;
            load.progress().await;
        };
        tokio::select! {
            biased;
            () = story => {}
            _ = join_all((0..WRITERS).map(|writer| load.write(writer))) => {}
        }
    }

    /// Waits until every writer has read and written since this call.
    pub async fn progress(&self) {
        let goals = self.known.each_ref().map(|known| known.get() + 3);
        let reached = || self.known.iter().zip(goals).all(|(known, goal)| known.get() >= goal);
        self.rig.eventually(async || reached().then_some(())).await;
    }

    async fn write(&self, writer: usize) {
        let (catalog, key) = (self.rig.client(), format!("writer/{writer}"));
        loop {
            count_up(&catalog, &key, &self.known[writer]).await;
            self.rig.host.sleep(Duration::from_millis(1)).await;
        }
    }
}

async fn count_up(catalog: &Arc<dyn Catalog>, key: &str, known: &Cell<u64>) {
    let Ok(item) = get(catalog, key).await else { return };
    let (count, version) = item.map_or((0, Version::ABSENT), |item| {
        (u64::from_le_bytes(item.value.try_into().unwrap()), item.version)
    });
    let expected = known.get()..=known.get() + 1;
    assert!(expected.contains(&count), "{key} is {count}, and was {}", known.get());
    known.set(count);
    if catalog.swap(&set(key, version, Some(&(count + 1).to_le_bytes()))).await == Ok(true) {
        known.set(count + 1);
    }
}

pub async fn a_crash_of_everything_loses_nothing(rig: &Rig) {
    Load::during(rig, async |load| {
        let mut members = rig.members();
        for _ in 0..3 {
            rig.kill(&members);
            members.rotate_left(1);
            rig.start_and_wait(&members).await;
            load.progress().await;
        }
    })
    .await;
}
