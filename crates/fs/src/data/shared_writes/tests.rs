use std::pin::pin;

use futures::future::poll_immediate;
use sheaf_net::os::{Location, Runtime, Site};
use tokio::sync::Semaphore;

use super::*;

/// A descriptor whose syncs and closes either succeed at once, or fail when they are let through.
struct Fake {
    failures: Option<Arc<Semaphore>>,
}

#[async_trait]
impl OpenFile for Fake {
    async fn write(&self, _: Extents, _: Bytes) -> io::Result<()> {
        Ok(())
    }

    async fn read(&self, _: Extents, buffer: Buffer) -> io::Result<Buffer> {
        Ok(buffer)
    }

    async fn set_length(&self, _: u64) -> io::Result<()> {
        Ok(())
    }

    async fn sync(&self) -> io::Result<()> {
        let Some(failures) = &self.failures else { return Ok(()) };
        failures.acquire().await.unwrap().forget();
        Err(ErrorKind::QuotaExceeded.into())
    }

    async fn close(&self) -> io::Result<()> {
        self.sync().await
    }
}

/// Has `take_error` begin a call that will fail late, beside a writer whose own calls all succeed.
fn fails_its_neighbour(
    take_error: impl AsyncFnOnce(Arc<dyn OpenFile>) -> Option<Arc<dyn OpenFile>>,
) {
    let location = Location::folder("unused".into(), &|_| None).unwrap();
    let runtime = Runtime::new(&Site::for_rank(&location).unwrap(), 1).unwrap();
    let host = runtime.host();
    let writes = SharedWrites::new();
    let open = async |path: &str, failures| {
        let file = Arc::new(Fake { failures }) as Arc<dyn OpenFile>;
        writes.open(&host, path.into(), async { Ok(file) }).await.unwrap()
    };
    runtime.block_on(async {
        let failures = Arc::new(Semaphore::new(0));
        let victim = open("image", None).await;
        let elsewhere = open("other", None).await;
        let _kept = take_error(open("image", Some(failures.clone())).await).await;

        let mut sync = pin!(victim.sync());
        let early = host.timeout(std::time::Duration::from_millis(50), &mut sync).await;
        assert!(early.is_none(), "the sync did not wait for the call beside it");
        failures.add_permits(1);
        assert_eq!(sync.await.unwrap_err().kind(), ErrorKind::QuotaExceeded);

        elsewhere.sync().await.unwrap();
        open("image", None).await.sync().await.unwrap();
    });
}

#[test]
fn a_sync_whose_caller_was_dropped_fails_the_other_writers() {
    fails_its_neighbour(async |file| {
        assert!(poll_immediate(file.sync()).await.is_none());
        Some(file)
    });
}

#[test]
fn a_close_fails_the_other_writers() {
    fails_its_neighbour(async |_| None);
}

#[test]
fn an_open_that_fails_late_fails_the_other_writers() {
    let location = Location::folder("unused".into(), &|_| None).unwrap();
    let runtime = Runtime::new(&Site::for_rank(&location).unwrap(), 1).unwrap();
    let host = runtime.host();
    let writes = SharedWrites::new();
    runtime.block_on(async {
        let file = Arc::new(Fake { failures: None }) as Arc<dyn OpenFile>;
        let victim = writes.open(&host, "image".into(), async { Ok(file) }).await.unwrap();
        let (fail, failure) = oneshot::channel();
        let open = async { Err(failure.await.unwrap()) };
        assert!(poll_immediate(writes.open(&host, "image".into(), open)).await.is_none());

        let mut sync = pin!(victim.sync());
        let early = host.timeout(std::time::Duration::from_millis(50), &mut sync).await;
        assert!(early.is_none(), "the sync did not wait for the open beside it");
        fail.send(io::Error::other("evicted")).unwrap();
        sync.await.unwrap_err();
    });
}

#[test]
fn late_errors_of_a_failed_writer_spare_the_one_that_replaces_it() {
    let location = Location::folder("unused".into(), &|_| None).unwrap();
    let runtime = Runtime::new(&Site::for_rank(&location).unwrap(), 1).unwrap();
    let host = runtime.host();
    let writes = SharedWrites::new();
    let open = async |failures| {
        let file = Arc::new(Fake { failures }) as Arc<dyn OpenFile>;
        writes.open(&host, "image".into(), async { Ok(file) }).await.unwrap()
    };
    runtime.block_on(async {
        let failures = Arc::new(Semaphore::new(1));
        let failed = open(Some(failures.clone())).await;
        failed.sync().await.unwrap_err();
        assert!(poll_immediate(failed.sync()).await.is_none());

        let mut replace = pin!(async { open(None).await.sync().await });
        let early = host.timeout(std::time::Duration::from_millis(50), &mut replace).await;
        assert!(early.is_none(), "nothing waited for the call of the failed writer");
        failures.add_permits(1);
        replace.await.unwrap();
    });
}
