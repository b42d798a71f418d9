//! Someone on the path between two ends, who may look at, change and hold up what passes.

use std::time::Duration;

use futures::FutureExt;
use sheaf_net::{Address, Host};
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy};
use tokio::net::{TcpListener, TcpStream};

/// Relays one connection to `target`. `meddle` sees each stretch that the dialling end sends, and
/// says how long to hold it.
pub async fn relay(
    host: &Host,
    target: Address,
    mut meddle: impl FnMut(&mut [u8]) -> Duration + Send + 'static,
) -> Address {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = Address::Network(listener.local_addr().unwrap().to_string());
    let relaying = async move {
        let (mut near, _) = listener.accept().await.unwrap();
        let mut far = TcpStream::connect(target.to_string()).await.unwrap();
        let ((mut from_near, mut to_near), (mut from_far, mut to_far)) =
            (near.split(), far.split());
        let onward = async {
            let mut stretch = vec![0; 32 << 10];
            while let Ok(length @ 1..) = from_near.read(&mut stretch).await {
                tokio::time::sleep(meddle(&mut stretch[..length])).await;
                to_far.write_all(&stretch[..length]).await.ok();
            }
        };
        tokio::select! { () = onward => {}, _ = copy(&mut from_far, &mut to_near) => {} }
    };
    host.spawn(relaying.boxed());
    address
}
