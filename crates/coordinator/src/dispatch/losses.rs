//! Watching for servers that are lost while a long save writes. [`Absences`] decides which are.

use std::collections::BTreeSet;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::{self, BoxStream};
use sheaf_core::durable::Absences;
use sheaf_core::message::server::MeasureRoom;
use sheaf_core::{ServerId, timeouts};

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
    let Context { host, cluster, servers, .. } = context;
    let round = move |mut absences: Absences| async move {
        host.sleep(timeouts::loss_probe(cluster)).await;
        let began = host.now();
        let healths = servers.health().await;
        let lost = absences.note_round(cluster, parity, &healths, began..host.now());
        let mut others = Vec::from_iter(cluster.in_service().map(|server| server.id));
        others.retain(|id| healths.contains_key(id) && !lost.contains(id));
        let room = if lost.is_empty() { 0 } else { room_of(context, others).await };
        Some((Losses { servers: lost, room }, absences))
    };
    let start = async { host.sleep(timeouts::restart_patience(cluster)).await };
    stream::once(start).flat_map(move |()| stream::unfold(Absences::default(), round)).boxed()
}

/// A server whose disk stalls just now is left out, as it is by the writers.
async fn room_of(context: &Context, ids: Vec<ServerId>) -> u64 {
    let Context { host, cluster, servers, .. } = context;
    let measure = |id| host.timeout(timeouts::loss_probe(cluster), servers.ask(id, MeasureRoom));
    let rooms = join_all(Vec::from_iter(ids.into_iter().map(measure))).await;
    let rooms = Vec::from_iter(rooms.into_iter().flatten().flatten());
    rooms.iter().min().map_or(0, |least| least.saturating_mul(rooms.len() as u64))
}
