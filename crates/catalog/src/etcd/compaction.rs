//! Keeping a member's database small.
//!
//! Each commit writes its file's whole record. By itself, etcd drops the old ones only every five
//! minutes, and refuses all writes for good once it has reached its quota.

use std::convert::Infallible;

use sheaf_core::timeouts;

use super::channel::{Channel, EtcdError};
use super::messages::{AlarmRequest, AskStatus, Compact, Defragment};
use super::startup_check::Others;

/// A database is compacted once it has doubled, and has grown by at least this many bytes.
const LEAST_GROWTH: u64 = 16 << 20;

/// Watches the size of the etcd at `address`.
pub async fn keep_small(address: &str, others: &Others<'_>) -> Infallible {
    let host = others.host;
    let channel = Channel::new(host, others.site, address);
    let mut smallest = 0;
    loop {
        host.sleep(timeouts::ETCD_CHECK).await;
        match host.timeout(timeouts::ETCD_COMPACTION, tidy(&channel, &mut smallest)).await {
            Some(Ok(())) => {}
            Some(Err(why)) => tracing::debug!("cannot compact etcd: {why}"),
            None => channel.redial(),
        }
    }
}

/// `smallest` is the fewest bytes that have been in use since this member last compacted.
async fn tidy(channel: &Channel, smallest: &mut u64) -> Result<(), EtcdError> {
    let status = channel.call(&AskStatus {}).await?;
    let is_full = status.errors.iter().any(|error| error.contains("NOSPACE"));
    *smallest = status.bytes_in_use.min(*smallest);
    if !is_full && status.bytes_in_use - *smallest < LEAST_GROWTH.max(*smallest) {
        return Ok(());
    }
    // This fails if another member has just asked for the same.
    channel.call(&Compact { revision: status.revision(), waits: true }).await.ok();
    *smallest = status.bytes_in_use;
    if is_full {
        tracing::warn!("etcd has reached its quota, so it is compacted");
        channel.call(&Defragment {}).await?;
        // An alarm outlives the member that raised it, and a member that restarts gets a new id. So all
        // are taken back. A member that is still full raises its own again at the next write.
        for alarm in channel.call(&AlarmRequest::who_is_full()).await?.raised {
            channel.call(&AlarmRequest::has_room(alarm.member)).await?;
        }
    }
    Ok(())
}
