//! Removing objects that their own writer has given up.

use futures::future::join_all;
use sheaf_core::ServerId;
use sheaf_core::message::server::{Delete, Inventory, MAX_BATCH, Probe};

use super::Servers;
use crate::GivenUp;

impl Servers {
    /// What a server does not remove now is reclaimed when the attempt has ended.
    pub(crate) async fn discard(&self, given_up: &GivenUp) {
        join_all(self.peers.keys().map(|server| self.discard_on(*server, given_up))).await;
    }

    async fn discard_on(&self, server: ServerId, given_up: &GivenUp) -> Option<()> {
        let mut after = None;
        loop {
            let request = Inventory { attempts: vec![given_up.attempt], after };
            let mut objects = self.ask(server, request).await?.ok()?;
            after = objects.get(MAX_BATCH - 1).copied();
            objects.retain(|object| given_up.contains(*object));
            if !objects.is_empty() {
                // No state of the catalog has ever named these, so the one that the server has will do.
                let position = self.ask(server, Probe).await?.position;
                self.ask(server, Delete { objects, position }).await?.ok()?;
            }
            if after.is_none() {
                return Some(());
            }
        }
    }
}
