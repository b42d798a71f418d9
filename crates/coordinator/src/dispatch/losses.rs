//! Watching for servers that are lost while a long save writes. [`Absences`] decides which are.

use std::collections::BTreeSet;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::{self, BoxStream};
use sheaf_core::durable::Absences;
use sheaf_core::message::server::MeasureRoom;
use sheaf_core::{ServerId, timeouts};
use sheaf_store::Servers;

use crate::context::Context;

/// What one round of probes has found.
#[derive(Default)]
pub struct Losses {
    pub servers: BTreeSet<ServerId>,
    /// The bytes that the others could take if all took the same. It is measured only if any server is lost.
    pub room: u64,
}

/// Probes the servers again and again, from when the save has lasted long enough for one to be missed.
pub fn watch(context: &Context, parity: u8) -> BoxStream<'_, Losses> {
    let Context { host, cluster, .. } = context;
    let rounds = async move {
        host.sleep(timeouts::restart_patience(cluster)).await;
        // With links of its own, since every task would avoid a server that the attempt's links had found down.
        let servers = Servers::new(host, cluster, 0, 1);
        stream::unfold((servers, Absences::default()), move |(servers, mut absences)| async move {
            host.sleep(timeouts::loss_probe(cluster)).await;
            let began = host.now();
            let healths = servers.health().await;
            let lost = absences.note_round(cluster, parity, &healths, began..host.now());
            let mut others = Vec::from_iter(cluster.in_service().map(|server| server.id));
            others.retain(|id| healths.contains_key(id) && !lost.contains(id));
            let room = if lost.is_empty() { 0 } else { room_of(context, &servers, others).await };
            Some((Losses { servers: lost, room }, (servers, absences)))
        })
    };
    stream::once(rounds).flatten().boxed()
}

/// A server whose disk stalls just now is left out, as it is by the writers.
async fn room_of(context: &Context, servers: &Servers, ids: Vec<ServerId>) -> u64 {
    let patience = timeouts::loss_probe(&context.cluster);
    let measure = |id| context.host.timeout(patience, servers.ask(id, MeasureRoom));
    let rooms = join_all(Vec::from_iter(ids.into_iter().map(measure))).await;
    let rooms = Vec::from_iter(rooms.into_iter().flatten().flatten());
    rooms.iter().min().map_or(0, |least| least.saturating_mul(rooms.len() as u64))
}
