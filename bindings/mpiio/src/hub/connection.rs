//! A rank's connection to the hub. Each request has one reply, which is its length and its bytes.

use std::io;
use std::net::{IpAddr, Ipv6Addr, SocketAddr, TcpStream};
use std::time::Duration;

use bytemuck::{Pod, Zeroable};
use sheaf_core::timeouts;
use socket2::SockRef;

use super::wire::{HubKey, Wire};
use crate::error::{Class, Result};

/// The most bytes that a rank may send with one request.
pub const MAX_VALUE: u64 = 1 << 26;
/// How often a rank connects, if the hub hangs up on it to make way for others.
const GREETINGS: u32 = 20;
/// How often a rank sends one request, if its connection breaks.
const REQUEST_TRIES: u32 = 10;

pub type HubSecret = [u8; 16];

/// An address that can be sent as it is. The port is zero if its process could not listen.
#[repr(C)]
#[derive(Clone, Copy, Default, PartialEq, Eq, Pod, Zeroable)]
pub struct Endpoint {
    ip: [u8; 16],
    port: u16,
}

impl From<SocketAddr> for Endpoint {
    fn from(address: SocketAddr) -> Self {
        let ip = match address.ip() {
            IpAddr::V4(ip) => ip.to_ipv6_mapped(),
            IpAddr::V6(ip) => ip,
        };
        Self { ip: ip.octets(), port: address.port() }
    }
}

impl From<Endpoint> for SocketAddr {
    fn from(Endpoint { ip, port }: Endpoint) -> Self {
        Self::new(Ipv6Addr::from(ip).to_canonical(), port)
    }
}

/// How to reach the hub of one open file. Rank zero sends it to the others through MPI.
#[repr(C)]
#[derive(Clone, Copy, Default, Pod, Zeroable)]
pub struct Invitation {
    pub endpoint: Endpoint,
    /// Not zero if the hub can have a connection from every rank for nonblocking calls.
    pub has_room_for_all: u16,
    /// The same for all the files at this endpoint.
    pub key: HubKey,
    pub secret: HubSecret,
}

#[repr(C)]
#[derive(Clone, Copy, Default, Pod, Zeroable)]
pub struct Hello {
    pub secret: HubSecret,
    pub rank: u64,
}

/// A request, and the length of the value that follows it.
#[repr(C)]
#[derive(Clone, Copy, Default, Pod, Zeroable)]
pub struct RequestHeader {
    words: [u64; 3],
    /// Tells a request that is repeated from the next. In nonblocking calls it is the round's number.
    pub serial: u64,
    pub length: u64,
}

/// A request to the hub. [`HubState`](super::state::HubState) says what each does.
#[derive(Clone, Copy)]
pub enum HubRequest {
    Advance {
        epoch: u64,
        by: u64,
    },
    LockToRead {
        start: u64,
        end: u64,
    },
    LockToWrite {
        start: u64,
        end: u64,
    },
    Unlock,
    Start,
    Max,
    Sum,
    Join,
    /// Says that no nonblocking call is under way, so that the connection may end.
    Idle,
    /// These two carry the messages of [`sheaf_file::Peers`].
    Claim,
    Recall,
    Count {
        by: u64,
    },
    /// Carries a message of [`sheaf_file::Holders`].
    Held,
}

impl HubRequest {
    fn encode(self) -> [u64; 3] {
        match self {
            Self::Advance { epoch, by } => [0, epoch, by],
            Self::LockToRead { start, end } => [1, start, end],
            Self::LockToWrite { start, end } => [2, start, end],
            Self::Unlock => [3, 0, 0],
            Self::Start => [4, 0, 0],
            Self::Max => [5, 0, 0],
            Self::Sum => [6, 0, 0],
            Self::Join => [7, 0, 0],
            Self::Idle => [8, 0, 0],
            Self::Claim => [9, 0, 0],
            Self::Recall => [10, 0, 0],
            Self::Count { by } => [11, by, 0],
            Self::Held => [12, 0, 0],
        }
    }

    pub fn decode(header: RequestHeader) -> Option<Self> {
        Some(match header.words {
            [0, epoch, by] => Self::Advance { epoch, by },
            [1, start, end] => Self::LockToRead { start, end },
            [2, start, end] => Self::LockToWrite { start, end },
            [3, ..] => Self::Unlock,
            [4, ..] => Self::Start,
            [5, ..] => Self::Max,
            [6, ..] => Self::Sum,
            [7, ..] => Self::Join,
            [8, ..] => Self::Idle,
            [9, ..] => Self::Claim,
            [10, ..] => Self::Recall,
            [11, by, _] => Self::Count { by },
            [12, ..] => Self::Held,
            _ => return None,
        })
    }
}

/// A connection to the hub, which is opened by the first request. A request that fails may have
/// taken effect. It is sent again with the same serial number, by which the hub knows it.
pub struct HubConnection {
    invitation: Invitation,
    rank: u32,
    stream: Option<Wire>,
    serial: u64,
}

impl HubConnection {
    pub fn new(invitation: Invitation, rank: u32) -> Self {
        Self { invitation, rank, stream: None, serial: 0 }
    }

    /// Says that no call is under way. A connection that turns out to be broken is dropped, and the
    /// next request makes another.
    pub fn idle(&mut self) {
        if self.stream.is_some() {
            self.send(&self.message(HubRequest::Idle, &[])).ok();
        }
    }

    pub fn ask(&mut self, request: HubRequest, value: &[u8]) -> Result<Vec<u8>> {
        let message = self.message(request, value);
        self.serial += 1;
        let mut reply = self.send(&message);
        for _ in 1..REQUEST_TRIES {
            if reply.as_ref().err().is_none_or(is_timeout) {
                break;
            }
            std::thread::sleep(timeouts::HUB_RETRY_PAUSE);
            reply = self.send(&message);
        }
        reply.map_err(|error| {
            let rank = self.rank;
            let address = SocketAddr::from(self.invitation.endpoint);
            let is_to_any = matches!(request, HubRequest::Recall | HubRequest::Held);
            let other = if is_to_any { "another rank" } else { "rank 0" };
            Class::IO.because(format!(
                "rank {rank} cannot reach {other} of its file at {address}: {error}. \
                 SHEAF_INTERFACE chooses the network, and that rank may need a higher `ulimit -n`"
            ))
        })
    }

    fn message(&self, request: HubRequest, value: &[u8]) -> Vec<u8> {
        let length = value.len() as u64;
        let header = RequestHeader { words: request.encode(), serial: self.serial, length };
        [bytemuck::bytes_of(&header), value].concat()
    }

    fn send(&mut self, message: &[u8]) -> io::Result<Vec<u8>> {
        let mut stream = self.stream.take().map_or_else(|| self.connect(), Ok)?;
        let reply = stream.exchange(message)?;
        self.stream = Some(stream);
        Ok(reply)
    }

    /// Hangs up if the hub cannot keep a connection from every rank, so that the next gets its turn.
    /// The caller must hold no lock.
    pub fn rest(&mut self) {
        if let Some(stream) = self.stream.take_if(|_| self.invitation.has_room_for_all == 0) {
            // Otherwise each would keep its port for a minute, and a busy node would run out.
            SockRef::from(&stream.socket).set_linger(Some(Duration::ZERO)).ok();
        }
    }

    /// Whether the hub can be reached. It keeps no connection.
    pub fn probe(&self) -> bool {
        self.connect().is_ok()
    }

    fn hello(&self) -> Hello {
        Hello { secret: self.invitation.secret, rank: self.rank.into() }
    }

    fn connect(&self) -> io::Result<Wire> {
        if self.invitation.endpoint.port == 0 {
            return Err(io::Error::other("it could not listen"));
        }
        let address = self.invitation.endpoint.into();
        let keys = self.invitation.key.derive();
        let mut greetings_left = GREETINGS;
        loop {
            let connect = || TcpStream::connect_timeout(&address, timeouts::HUB_CONNECT);
            let socket = sheaf_net::above_standard(connect)?;
            socket.set_nodelay(true)?;
            // A rank zero that has no descriptor left never accepts the connection.
            socket.set_read_timeout(Some(timeouts::HUB_CONNECT))?;
            let mut stream = Wire::new(socket, keys.as_ref())?;
            greetings_left -= 1;
            // A greeting changes nothing, so it may be sent again.
            match stream.exchange(bytemuck::bytes_of(&self.hello())) {
                Err(_) if greetings_left > 0 => {}
                greeted => {
                    greeted?;
                    stream.socket.set_read_timeout(None)?;
                    return Ok(stream);
                }
            }
        }
    }
}

fn is_timeout(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::TimedOut | io::ErrorKind::WouldBlock)
}
