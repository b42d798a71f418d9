//! Telling servers that have stopped answering from a cut of the network.
//!
//! A server that does not answer lacks all its parts, which are then written again. After a cut, that would be
//! the whole save, beside a first copy that is intact. Nothing can be done without most servers anyway, so a
//! question waits for a cut to end, and is put again.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use sheaf_core::message::server::Probe;
use sheaf_core::{ServerId, timeouts};
use sheaf_net::LinkError;

use crate::context::Context;

/// So many servers are enough to tell. Each server's question does so by itself.
const SAMPLE: usize = 16;

/// If most servers cannot be reached, waits up to `silence` for them. Says whether a cut has ended in that time.
pub async fn outwait_cut(context: &Context, silence: Duration) -> bool {
    if !is_cut_off(context).await {
        return false;
    }
    let until_over = async {
        while is_cut_off(context).await {
            context.host.sleep(timeouts::REDIAL_PAUSE).await;
        }
    };
    context.host.timeout(silence, until_over).await.is_some()
}

/// Whether `server`, which has left a question unanswered, was only cut off and is back.
pub async fn is_back_from_cut(context: &Context, server: ServerId, silence: Duration) -> bool {
    let Context { host, cluster, servers, .. } = context;
    let Ok(peer) = servers.peer(server) else { return false };
    let was_silent = matches!(peer.last_error(), Some(LinkError::Silent(_)));
    let patience = match outwait_cut(context, silence).await {
        // A dial that began during the cut may take so long.
        true => timeouts::link_silence(cluster),
        // The cut may have ended just as the link gave up.
        false if was_silent => timeouts::server_reconnect(cluster),
        false => return false,
    };
    let until_back = async {
        while !answers(context, server).await {
            host.sleep(timeouts::REDIAL_PAUSE).await;
        }
    };
    host.timeout(patience, until_back).await.is_some() && !peer.is_down()
}

/// Whether fewer than half of the servers answer promptly.
async fn is_cut_off(context: &Context) -> bool {
    let Context { host, cluster, .. } = context;
    let step = cluster.in_service().count().div_ceil(SAMPLE).max(1);
    let sample = cluster.in_service().step_by(step);
    let mut probes = FuturesUnordered::from_iter(sample.map(|server| answers(context, server.id)));
    let mut needed = probes.len().div_ceil(2);
    let count_answers = async {
        while needed > 0
            && let Some(has_answered) = probes.next().await
        {
            needed -= usize::from(has_answered);
        }
    };
    host.timeout(timeouts::stuck_attempt_tick(cluster), count_answers).await;
    needed > 0
}

/// Unlike most requests, this is sent even to a server that counts as down.
async fn answers(context: &Context, server: ServerId) -> bool {
    let Ok(peer) = context.servers.peer(server) else { return false };
    peer.call(&Probe).await.is_ok()
}
