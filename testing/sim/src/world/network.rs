//! Connections that behave as TCP's do.
//!
//! - Frames arrive in order or not at all. A cut holds them up, for however long it lasts.
//! - What has arrived is kept for a process that is paused, whatever is cut afterwards.
//! - A sender waits, and keeps its buffers, while a few stripes of its bulk data are unread.
//! - What a process has sent is still delivered after its death. A node without power cannot send
//!   anything again, so what is on its way to another node does not wait until the power is back.
//! - A peer that lost its power says nothing, and resets the connection when it is next spoken to.
//! - Ports are used again as soon as they are free.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, ErrorKind};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;

use futures::channel::oneshot;
use parking_lot::Mutex;
use sheaf_core::codec::checksum;
use sheaf_net::{Address, Frame, Pipe, Watched};

use super::{Death, Process, Site, Trigger, World};

/// Connections that wait to be accepted, each with a way to tell its dialler.
type Backlog = Watched<VecDeque<(Arc<Process>, oneshot::Sender<Pipe>)>>;
/// A local address means something only at its own site.
type Port = (Option<Site>, Address);

#[derive(Default)]
pub struct Network {
    ports: Mutex<BTreeMap<Port, Arc<Backlog>>>,
    wires: Mutex<Vec<Weak<Wire>>>,
}

/// One direction of a connection.
struct Wire {
    from: Site,
    to: Site,
    state: Watched<InFlight>,
}

/// A frame's head and bulk. They are copies, so that the sender's memory is free once it has sent.
type Packet = (Vec<u8>, Vec<u8>);

#[derive(Default)]
struct InFlight {
    /// Each with its time of arrival. `None` is the end.
    frames: VecDeque<(Duration, Option<Packet>)>,
    /// How many of those have arrived already, so that no cut can hold them up.
    received: usize,
    is_unheard: bool,
    /// Nothing more will ever arrive.
    is_stalled: bool,
}

impl InFlight {
    fn is_clogged(&self, room: usize) -> bool {
        let packets = self.frames.iter().filter_map(|(_, packet)| packet.as_ref());
        !self.is_unheard && packets.map(|(_, bulk)| bulk.len()).sum::<usize>() > room
    }
}

impl Wire {
    fn is_between_nodes(&self) -> bool {
        matches!([self.from, self.to], [Site::Node { .. }, Site::Node { .. }])
    }

    /// Ends this direction, and loses most of what is in flight.
    fn reset(&self, world: &World) {
        self.state.update(|state| {
            state.frames.truncate(world.rng.below(2));
            state.received = state.received.min(state.frames.len());
        });
        self.carry(world, [None]);
        if self.is_between_nodes() {
            world.count("resets between nodes");
        }
    }

    fn carry(&self, world: &World, frames: impl IntoIterator<Item = Option<Packet>>) {
        let arrival = world.now() + world.latency(self.from, self.to);
        self.state.update(|state| state.frames.extend(frames.into_iter().map(|f| (arrival, f))));
    }
}

fn port(process: &Process, address: &Address) -> Port {
    (matches!(address, Address::Local(_)).then_some(process.site), address.clone())
}

impl World {
    pub(super) fn listen(
        self: &Arc<Self>,
        process: &Arc<Process>,
        address: &Address,
    ) -> io::Result<Box<dyn sheaf_net::Listener>> {
        let (mut ports, port) = (self.network.ports.lock(), port(process, address));
        if ports.contains_key(&port) {
            return Err(ErrorKind::AddrInUse.into());
        }
        let backlog = Arc::<Backlog>::default();
        ports.insert(port.clone(), backlog.clone());
        Ok(Box::new(Listener { world: self.clone(), process: process.clone(), port, backlog }))
    }

    /// As with a handshake, this ends only when the other process has had its turn.
    pub(super) async fn dial(
        self: Arc<Self>,
        process: Arc<Process>,
        address: Address,
    ) -> io::Result<Pipe> {
        let (here, port) = (process.site, port(&process, &address));
        let there = port.0.unwrap_or_else(|| self.site_of(&address));
        self.make_contact(here, there).await;
        self.cross(here, there, self.latency(here, there)).await;
        let (sender, accepted) = oneshot::channel();
        match self.network.ports.lock().get(&port) {
            Some(backlog) => backlog.update(|waiting| waiting.push_back((process, sender))),
            None => drop(sender),
        }
        let pipe = accepted.await;
        self.cross(there, here, self.latency(there, here)).await;
        pipe.map_err(|_| ErrorKind::ConnectionRefused.into())
    }

    async fn cross(&self, from: Site, to: Site, latency: Duration) {
        self.sleep(latency).await;
        self.conditions.until_open(from, to).await;
    }

    fn connect(self: &Arc<Self>, ends: [Arc<Process>; 2]) -> [Pipe; 2] {
        let wire = |from, to| Arc::new(Wire { from, to, state: Watched::default() });
        let wires = [wire(ends[0].site, ends[1].site), wire(ends[1].site, ends[0].site)];
        self.network.wires.lock().extend(wires.iter().map(Arc::downgrade));
        [0, 1].map(|side| {
            let end = Arc::new(End {
                world: self.clone(),
                process: ends[side].clone(),
                outward: wires[side].clone(),
                inward: wires[1 - side].clone(),
            });
            let progress = Arc::<AtomicU64>::default();
            let receiver = Receiver { end: end.clone(), progress: progress.clone(), bulk: vec![] };
            let room = (self.cluster.stripe << self.rng.below(5)) as usize;
            let sender = Sender { end, room, first_grant: None };
            Pipe { sender: Box::new(sender), receiver: Box::new(receiver), progress }
        })
    }

    fn wires(&self) -> impl Iterator<Item = Arc<Wire>> + use<> {
        let mut wires = self.network.wires.lock();
        wires.retain(|wire| wire.strong_count() > 0);
        wires.iter().filter_map(Weak::upgrade).collect::<Vec<_>>().into_iter()
    }

    fn wires_to_others(&self, site: Site) -> impl Iterator<Item = Arc<Wire>> + use<> {
        self.wires().filter(move |wire| (wire.from == site) != (wire.to == site))
    }

    /// Breaks some of the connections between `site` and others.
    pub fn reset(&self, site: Site) {
        let hit = self.wires_to_others(site).filter(|_| self.rng.one_in(3));
        hit.for_each(|wire| wire.reset(self));
    }

    /// Breaks most of the connections between `site` and other compute nodes.
    pub fn reset_between_nodes(&self, site: Site) {
        let is_hit = |wire: &Arc<Wire>| wire.is_between_nodes() && !self.rng.one_in(3);
        self.wires_to_others(site).filter(is_hit).for_each(|wire| wire.reset(self));
    }

    /// Breaks all connections between `site` and other compute nodes or aggregators.
    pub fn reset_within_call(&self, site: Site) {
        let is_in_call = |end| matches!(end, Site::Node { .. } | Site::Aggregator(_));
        let hit = self.wires_to_others(site).filter(|it| is_in_call(it.from) && is_in_call(it.to));
        hit.for_each(|wire| wire.reset(self));
    }

    /// Stops the connections between `site` and other compute nodes for good, and tells nobody.
    pub fn stall_between_nodes(&self, site: Site) {
        let stalled = self.wires_to_others(site).filter(|wire| wire.is_between_nodes());
        stalled.for_each(|wire| wire.state.update(|state| state.is_stalled = true));
    }

    /// Does what the kernels of paused ranks have done by now. Call it before a cut begins.
    pub fn receive_what_has_arrived(&self) {
        let is_open = |wire: &Arc<Wire>| self.conditions.is_open(wire.from, wire.to);
        for wire in self.wires().filter(|wire| wire.is_between_nodes()).filter(is_open) {
            wire.state.update(|state| {
                let arrivals = state.frames.iter().map(|(arrival, _)| *arrival);
                let arrived = arrivals.take_while(|arrival| *arrival <= self.now()).count();
                state.received = state.received.max(arrived);
            });
        }
    }
}

/// One process's end of a connection, which is closed when both its halves are dropped.
struct End {
    world: Arc<World>,
    process: Arc<Process>,
    outward: Arc<Wire>,
    inward: Arc<Wire>,
}

impl Drop for End {
    fn drop(&mut self) {
        self.inward.state.update(|state| state.is_unheard = true);
        let Self { world, outward, .. } = self;
        if self.process.death() != Some(Death::PowerLost) {
            outward.carry(world, [None]);
        } else if outward.is_between_nodes() && world.conditions.is_open(outward.from, outward.to) {
            // The cut that stands for the darkness would keep these as a late sign of life.
            outward.state.update(|state| state.received = state.frames.len());
        }
    }
}

struct Sender {
    end: Arc<End>,
    room: usize,
    /// When the connection first carried a grant.
    first_grant: Option<Duration>,
}

#[async_trait]
impl sheaf_net::Sender for Sender {
    async fn send(&mut self, frames: Vec<Frame>) -> io::Result<()> {
        let End { world, process, outward, inward } = &*self.end;
        outward.state.wait_until(|state| !state.is_clogged(self.room)).await;
        let bytes = frames.iter().map(Frame::bulk_len).sum();
        world.carry_bulk(outward.from, [outward.from, outward.to], bytes).await;
        for frame in &frames {
            let label = frame.head.last_chunk::<10>();
            tracing::trace!("to {}: {label:?}, {} bytes", outward.to, frame.bulk_len());
            world.executor.trace(checksum(&frame.head).into());
            world.fences.overhear(world, frame, &mut self.first_grant);
            world.rot.overhear(outward.from, frame);
            world.note_sent([outward.from, outward.to], frame);
            world.triggers.fire(Trigger::Frame, process);
        }
        match outward.state.read(|state| state.is_unheard) {
            true => inward.carry(world, [None]),
            false => {
                outward.carry(world, frames.into_iter().map(|f| Some((f.head, f.bulk.concat()))))
            }
        }
        Ok(())
    }
}

struct Receiver {
    end: Arc<End>,
    progress: Arc<AtomicU64>,
    /// The bulk data that belongs to the last head.
    bulk: Vec<u8>,
}

#[async_trait]
impl sheaf_net::Receiver for Receiver {
    async fn head(&mut self) -> io::Result<(Vec<u8>, usize)> {
        let End { world, inward, .. } = &*self.end;
        let arrival = inward.state.wait_for(|state| Some(state.frames.front()?.0)).await;
        tokio::select! {
            biased;
            () = inward.state.wait_until(|state| state.received > 0) => {}
            () = world.cross(inward.from, inward.to, arrival.saturating_sub(world.now())) => {}
        }
        inward.state.wait_until(|state| !state.is_stalled).await;
        let frame = inward.state.update(|state| {
            state.received = state.received.saturating_sub(1);
            state.frames.pop_front()?.1
        });
        let (head, bulk) = frame.ok_or(ErrorKind::UnexpectedEof)?;
        self.progress.fetch_add(1, Relaxed);
        self.bulk = bulk;
        Ok((head, self.bulk.len()))
    }

    async fn bulk(&mut self, into: &mut [u8]) -> io::Result<()> {
        self.skip_bulk().await?;
        into.copy_from_slice(&self.bulk);
        Ok(())
    }

    async fn skip_bulk(&mut self) -> io::Result<()> {
        let End { world, inward, .. } = &*self.end;
        world.carry_bulk(inward.to, [inward.from, inward.to], self.bulk.len()).await;
        Ok(())
    }
}

struct Listener {
    world: Arc<World>,
    process: Arc<Process>,
    port: Port,
    backlog: Arc<Backlog>,
}

#[async_trait]
impl sheaf_net::Listener for Listener {
    fn address(&self) -> Address {
        self.port.1.clone()
    }

    async fn accept(&mut self) -> Pipe {
        let (dialler, answer) = self.backlog.wait_for(VecDeque::pop_front).await;
        let [ours, theirs] = self.world.connect([self.process.clone(), dialler]);
        answer.send(theirs).ok();
        ours
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        self.world.network.ports.lock().remove(&self.port);
    }
}
