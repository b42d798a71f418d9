//! Telling the closes of a shared draft, for as long as it is true, that no close here has failed.

use std::sync::Arc;

use sheaf_core::timeouts;
use sheaf_folder::Voucher;
use sheaf_net::{Backoff, Host, JoinHandle};

/// Answers for a [`Voucher`] until it is dropped. That must be before a close reports a failure.
pub struct Vouching {
    host: Host,
    voucher: Arc<Voucher>,
    /// Aborting the task is not enough, since it may be running on another thread just then.
    _alive: Arc<()>,
    _answering: JoinHandle<()>,
}

impl Vouching {
    pub(super) fn start(host: &Host, voucher: Voucher) -> Self {
        let voucher = Arc::new(voucher);
        let alive = Arc::new(());
        let answering = {
            let host = host.clone();
            let voucher = voucher.clone();
            let alive = Arc::downgrade(&alive);
            async move {
                // A short open is asked soon after it begins.
                let mut backoff = Backoff::up_to(timeouts::FOLDER_VOUCHER_PAUSE);
                loop {
                    backoff.wait(&host).await;
                    if voucher.answer(|| alive.strong_count() > 0).await == Ok(true) {
                        // One close seldom comes alone.
                        backoff = Backoff::up_to(timeouts::FOLDER_VOUCHER_PAUSE);
                    }
                }
            }
        };
        Self { host: host.clone(), voucher, _alive: alive, _answering: host.task(answering) }
    }

    /// Lets closes do without this voucher, which is no member. It answers until the store knows.
    pub async fn retire(self) {
        if self.voucher.retire().await.is_ok() {
            return;
        }
        let host = self.host.clone();
        host.spawn(Box::pin(async move {
            let whole = self;
            while whole.voucher.retire().await.is_err() {
                whole.host.sleep(timeouts::FOLDER_VOUCHER_PAUSE).await;
            }
        }));
    }
}
