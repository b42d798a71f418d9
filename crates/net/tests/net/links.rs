//! Requests, replies, cancelling, silence and admission.

use std::convert::Infallible;
use std::future::{Future, Ready, pending};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use nix::sys::resource::{RLIM_INFINITY, Resource, setrlimit};
use serde::{Deserialize, Serialize};
use sheaf_core::message::Identify;
use sheaf_net::{
    Address, Answer, Budget, Bulk, Frame, Host, Incoming, JoinHandle, Link, LinkError, MAX_BULK,
    Peer, Pipe, Receiver, Router, Sender, Service, Watched, serve,
};

use crate::process::in_own_process;
use crate::relay::relay;
use crate::rig::{FOR_EVER, Rig, every_transport, loopback, noise, receive};

/// The silence that links in these tests put up with.
const SILENCE: Duration = Duration::from_secs(2);

/// Returns its bytes and its bulk.
#[derive(Serialize, Deserialize)]
struct Echo(Bytes);
/// Has the other end ask who we are.
#[derive(Serialize, Deserialize)]
struct CallBack;
/// Returns [`FETCHED`] as bulk.
#[derive(Serialize, Deserialize)]
struct Fetch;
static FETCHED: [u8; 100_000] = [7; _];
/// Is never answered.
#[derive(Serialize, Deserialize)]
struct Hang;
/// Panics, before or after the handler has made its future.
#[derive(Serialize, Deserialize)]
struct Panic {
    early: bool,
}

sheaf_core::requests! {
    200: Echo => Bytes;
    201: CallBack => u32;
    202: Hang => ();
    203: Panic => ();
    204: Fetch => ();
}

/// How many handlers of [`Hang`] there are.
type Hanging = Arc<Watched<usize>>;

struct Counted(Hanging);

impl Drop for Counted {
    fn drop(&mut self) {
        self.0.update(|count| *count -= 1);
    }
}

fn router(hanging: &Hanging) -> Router<Watched<usize>> {
    fn echo(_: Hanging, Incoming { request, bulk, .. }: Incoming<Echo>) -> Ready<Answer<Bytes>> {
        std::future::ready(Answer::with_bulk(request.0, bulk))
    }
    async fn call_back(_: Hanging, incoming: Incoming<CallBack>) -> u32 {
        incoming.link.call(&Identify).await.unwrap().pid
    }
    async fn hang(hanging: Hanging, _incoming: Incoming<Hang>) {
        hanging.update(|count| *count += 1);
        let _counted = Counted(hanging);
        pending().await
    }
    fn panic(_: Hanging, incoming: Incoming<Panic>) -> impl Future<Output = ()> {
        assert!(!incoming.request.early, "on purpose");
        async { panic!("on purpose") }
    }
    async fn fetch(_: Hanging, _: Incoming<Fetch>) -> Answer<()> {
        Answer::with_bulk((), Bytes::from_static(&FETCHED))
    }
    Router::new(hanging.clone()).on(fetch).on(echo).on(call_back).on(hang).on(panic)
}

struct Server {
    address: Address,
    hanging: Hanging,
    _serving: JoinHandle<Infallible>,
}

impl Server {
    fn start(host: &Host, address: &Address, budget: Budget) -> Self {
        let (listener, hanging) = (host.listen(address).unwrap(), Hanging::default());
        let (address, service) = (listener.address(), router(&hanging).admitting(budget).build());
        let own_host = host.clone();
        let _serving = host.task(async move { serve(&own_host, listener, service, SILENCE).await });
        Self { address, hanging, _serving }
    }

    fn plain(rig: &Rig) -> Self {
        Self::start(&rig.host, &loopback(), Budget::new(2 * MAX_BULK))
    }

    async fn until_hanging(&self, count: usize) {
        self.hanging.wait_until(|hanging| *hanging == count).await;
    }
}

async fn dial(rig: &Rig, address: &Address) -> Link {
    let service = Router::new(Arc::new(())).identifying(&rig.host).build();
    Link::dial(&rig.host, address, service, SILENCE).await.unwrap()
}

fn hang(rig: &Rig, link: &Link, bulk: usize) -> JoinHandle<Result<((), Bytes), LinkError>> {
    let link = link.clone();
    rig.host.task(async move { link.exchange(&Hang, vec![noise(0, bulk)]).await })
}

async fn assert_echoes(link: &Link, seed: u64, length: usize) {
    let (words, bulk) = (noise(seed, 20), noise(seed, length));
    let parts = vec![bulk.slice(..length / 2), bulk.slice(length / 2..)];
    assert!(link.exchange(&Echo(words.clone()), parts).await.unwrap() == (words, bulk));
}

#[test]
fn many_calls_cross_one_link_in_both_directions() {
    for (rig, address) in every_transport() {
        let server = Server::start(&rig.host, &address, Budget::new(MAX_BULK));
        rig.run(async {
            let link = dial(&rig, &server.address).await;
            let echoes = (0..200).map(|seed| assert_echoes(&link, seed, MAX_BULK >> (seed % 25)));
            let call_backs = (0..200).map(|_| link.call(&CallBack));
            let (_, pids) = tokio::join!(join_all(echoes), join_all(call_backs));
            assert_eq!(pids, vec![Ok(std::process::id()); 200]);
        });
    }
}

#[test]
fn a_handler_stops_when_its_caller_gives_up_or_its_link_closes() {
    let rig = Rig::new("");
    let server = Server::plain(&rig);
    rig.run(async {
        let link = dial(&rig, &server.address).await;
        let (abandoned, kept) = (hang(&rig, &link, 0), hang(&rig, &link, 0));
        server.until_hanging(2).await;
        drop(abandoned);
        server.until_hanging(1).await;
        assert_echoes(&link, 0, 10).await;

        link.close();
        server.until_hanging(0).await;
        assert!(matches!(kept.await, Err(LinkError::Broken(_))));
        assert!(matches!(link.call(&Hang).await, Err(LinkError::Broken(_))));
    });
}

#[test]
fn a_peer_that_says_nothing_is_given_up_on_but_only_if_it_is_needed() {
    let rig = Rig::new("");
    rig.run(async {
        let (near, _mute) = rig.pipes(&loopback()).await;
        let brief = Duration::from_millis(40);
        let link = Link::open(&rig.host, near, Service::default(), brief);
        assert_eq!(rig.host.timeout(brief * 5, link.closed()).await, None);
        assert_eq!(link.call(&Hang).await, Err(LinkError::Silent(brief)));
    });
}

#[test]
fn a_slow_handler_is_not_silence() {
    let rig = Rig::new("");
    let server = Server::plain(&rig);
    let link = rig.run(dial(&rig, &server.address));
    assert_eq!(rig.run(rig.host.timeout(SILENCE * 2, link.call(&Hang))), None);
    rig.run(assert_echoes(&link, 0, 10));
}

#[test]
fn a_slow_head_or_slow_bulk_is_not_silence() {
    let rig = Rig::new("");
    let server = Server::plain(&rig);
    let trickle = async |head, bulk| {
        let pace = |stretch: &mut [u8]| SILENCE * 2 * stretch.len() as u32 / 1_000_000;
        let link = dial(&rig, &relay(&rig.host, server.address.clone(), pace).await).await;
        link.exchange(&Echo(noise(0, head)), vec![noise(0, bulk)]).await.map(drop)
    };
    let outcomes = rig.run(join_all([trickle(1_000_000, 0), trickle(0, 1_000_000)]));
    assert_eq!(outcomes, [Ok(()), Ok(())]);
}

#[test]
fn bulk_waits_for_room_and_that_is_not_silence() {
    let rig = Rig::new("");
    let server = Server::plain(&rig);
    rig.run(async {
        let links = join_all((0..3).map(|_| dial(&rig, &server.address))).await;
        let (first, _second) = (hang(&rig, &links[0], MAX_BULK), hang(&rig, &links[1], MAX_BULK));
        server.until_hanging(2).await;

        let mut third = std::pin::pin!(assert_echoes(&links[2], 0, MAX_BULK));
        assert_eq!(rig.host.timeout(SILENCE * 2, &mut third).await, None);
        drop(first);
        third.await;
    });
}

#[test]
fn a_panic_or_an_unknown_request_closes_the_link_and_no_other() {
    let rig = Rig::new("");
    let server = Server::plain(&rig);
    rig.run(async {
        let links = join_all((0..4).map(|_| dial(&rig, &server.address))).await;
        let is_broken = |outcome| matches!(outcome, Err(LinkError::Broken(_)));
        assert!(is_broken(links[0].call(&Panic { early: false }).await));
        assert!(is_broken(links[1].call(&Panic { early: true }).await));
        assert!(is_broken(links[2].call(&Identify).await.map(drop)));
        assert_echoes(&links[3], 0, 10).await;
    });
}

#[test]
fn a_frame_that_makes_no_sense_closes_the_link() {
    let rig = Rig::new("");
    let server = Server::plain(&rig);
    let undecodable_echo = [&[255, 0, 200][..], &[0; 8]].concat();
    for head in [vec![], vec![9; 10], undecodable_echo] {
        let mut pipe = rig.run(rig.host.dial(&server.address)).unwrap();
        rig.run(pipe.sender.send(vec![Frame::new(head, Vec::new())])).unwrap();
        assert!(rig.run(receive(&mut pipe)).is_err());
    }
}

#[test]
fn a_peer_is_dialled_once_and_again_after_it_restarts() {
    let rig = Rig::new("");
    let _alone = crate::process::NO_CHILDREN.read();
    let process = rig.sibling(|_| {});
    // No other test can take the port in between, since none listens on this address.
    let anywhere = Address::Network("127.0.0.77:0".into());
    let server = Server::start(&process.host(), &anywhere, Budget::new(0));
    let peer = Peer::new(&rig.host, &server.address.to_string(), FOR_EVER);
    let links = rig.run(join_all([peer.link(), peer.link()]));
    assert!(links[0].is_ok() && links[0] == links[1]);

    drop(process);
    for _ in 0..2 {
        assert!(matches!(rig.run(peer.call(&Hang)), Err(LinkError::Broken(_))));
    }
    let _restarted = Server::start(&rig.host, &server.address, Budget::new(0));
    let link = rig.run(peer.link()).unwrap();
    rig.run(assert_echoes(&link, 0, 0));
    drop(peer);
    assert!(link.is_closed());
}

#[test]
fn a_peer_with_another_key_is_denied() {
    let (ours, theirs) = (Rig::new(""), Rig::new(""));
    let server = Server::plain(&theirs);
    let peer = Peer::new(&ours.host, &server.address.to_string(), FOR_EVER);
    assert_eq!(ours.run(peer.call(&Hang)), Err(LinkError::Denied));
}

#[test]
fn bulk_data_without_memory_fails_its_request_and_not_the_link() {
    in_own_process(|| {
        let rig = Rig::new("");
        let server = Server::plain(&rig);
        rig.run(async {
            let link = Link::dial(&rig.host, &server.address, Service::default(), FOR_EVER);
            let link = link.await.unwrap();
            let status = std::fs::read_to_string("/proc/self/status").unwrap();
            let kib = status.split_once("VmSize:").unwrap().1.split_whitespace().next().unwrap();
            let within_headroom = (kib.parse::<u64>().unwrap() << 10) + (20 << 20);
            setrlimit(Resource::RLIMIT_AS, within_headroom, RLIM_INFINITY).unwrap();

            let sent = link.exchange(&Echo(Bytes::new()), vec![noise(1, 100_000)]).await;
            assert!(matches!(sent, Err(LinkError::PeerHasNoMemory(_))), "{sent:?}");
            let fetched = link.exchange(&Fetch, Bulk::default()).await;
            assert!(matches!(fetched, Err(LinkError::NoMemory(_))), "{fetched:?}");
            let vital = Bulk { is_reply_vital: true, ..Bulk::default() };
            assert_eq!(link.exchange(&Fetch, vital).await.unwrap().1, FETCHED[..]);
        });
    });
}

/// Half of the pipe of a process that is paused after it has sent a request. When it resumes, a send
/// fails before anything is read.
struct Paused<T> {
    half: T,
    host: Host,
    has_resumed: Arc<Watched<bool>>,
    failure: io::ErrorKind,
}

#[async_trait]
impl Sender for Paused<Box<dyn Sender>> {
    async fn send(&mut self, frames: Vec<Frame>) -> io::Result<()> {
        self.half.send(frames).await?;
        self.host.sleep(SILENCE / 4).await;
        self.has_resumed.update(|has_resumed| *has_resumed = true);
        Err(self.failure.into())
    }
}

#[async_trait]
impl Receiver for Paused<Box<dyn Receiver>> {
    async fn head(&mut self) -> io::Result<(Vec<u8>, usize)> {
        self.has_resumed.wait_until(|has_resumed| *has_resumed).await;
        self.half.head().await
    }

    async fn bulk(&mut self, into: &mut [u8]) -> io::Result<()> {
        self.half.bulk(into).await
    }

    async fn skip_bulk(&mut self) -> io::Result<()> {
        self.half.skip_bulk().await
    }
}

#[test]
fn a_reply_that_has_arrived_is_not_lost_to_a_broken_pipe() {
    assert_reply_outlasts(io::ErrorKind::BrokenPipe);
}

/// TCP gives this error if the other end has gone with a ping unread.
#[test]
fn a_reply_that_has_arrived_is_not_lost_to_a_reset() {
    assert_reply_outlasts(io::ErrorKind::ConnectionReset);
}

fn assert_reply_outlasts(failure: io::ErrorKind) {
    let rig = Rig::new("");
    let server = Server::plain(&rig);
    rig.run(async {
        let Pipe { sender, receiver, progress } = rig.host.dial(&server.address).await.unwrap();
        let sender =
            Paused { half: sender, host: rig.host.clone(), has_resumed: Arc::default(), failure };
        let has_resumed = sender.has_resumed.clone();
        let receiver = Paused { half: receiver, host: rig.host.clone(), has_resumed, failure };
        let pipe = Pipe { sender: Box::new(sender), receiver: Box::new(receiver), progress };
        assert_echoes(&Link::open(&rig.host, pipe, Service::default(), FOR_EVER), 0, 10).await;
    });
}
