//! Telling the servers of a fence. The replacement is granted as soon as that returns.

use std::collections::BTreeSet;
use std::time::Duration;

use sheaf_core::{AttemptId, Call, Epoch, RunId, ServerId, timeouts};

use crate::rig::Rig;

const AWAY: ServerId = ServerId(1);

async fn time_a_fence(servers: &sheaf_store::Servers, host: &sheaf_net::Host) -> Duration {
    let began = host.now();
    servers.fence(AttemptId { run: RunId(1), call: Call(1) }, BTreeSet::from([Epoch(1)])).await;
    host.now().saturating_sub(began)
}

#[tokio::test(start_paused = true)]
async fn a_fence_outwaits_the_lease_of_a_server_whose_connections_break() {
    let mut rig = Rig::new(3, 1);
    let lease = timeouts::fence_lease(rig.servers.cluster());
    assert!(time_a_fence(&rig.servers, &rig.host).await < lease / 10);
    rig.kill(AWAY);
    assert!(time_a_fence(&rig.servers, &rig.host).await >= lease);
}

#[tokio::test(start_paused = true)]
async fn a_server_that_is_back_within_the_lease_is_told_and_ends_the_wait() {
    let mut rig = Rig::new(3, 1);
    let (servers, host) = (rig.servers.clone(), rig.host.clone());
    let lease = timeouts::fence_lease(servers.cluster());
    rig.kill(AWAY);
    let come_back = async {
        host.sleep(lease / 4).await;
        rig.start(AWAY);
    };
    let (took, ()) = tokio::join!(time_a_fence(&servers, &host), come_back);
    assert!(rig.disk(AWAY).has_heard_of_fence());
    assert!(took < lease);
}
