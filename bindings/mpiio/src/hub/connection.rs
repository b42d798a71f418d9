//! A rank's connection to the hub. Each request has one reply, which is its length and its bytes.

use std::io::{self, Read, Write};
use std::net::{IpAddr, Ipv6Addr, SocketAddr, TcpStream};
use std::time::Duration;

use bytemuck::{Pod, Zeroable};

use super::group::Reply;
use crate::error::{Class, Result};

/// The limit on making a connection. A request has none: like a call to MPI, it waits for a rank
/// that is paused, and the launcher ends the job if one dies.
pub const CONNECTING: Duration = Duration::from_secs(20);

/// The most bytes that a rank may bring to a round.
pub const MAX_VALUE: u64 = 1 << 26;

pub type Secret = [u8; 16];

/// How to reach the hub of one open file. Rank zero sends it to the others through MPI.
#[repr(C)]
#[derive(Clone, Copy, Default, Pod, Zeroable)]
pub struct Invitation {
    pub ip: [u8; 16],
    /// Zero if there is no hub.
    pub port: u16,
    /// Not zero if the hub can have a connection from every rank for nonblocking calls.
    pub has_room_for_all: u16,
    pub secret: Secret,
}

#[repr(C)]
#[derive(Clone, Copy, Default, Pod, Zeroable)]
pub struct Hello {
    pub secret: Secret,
    pub rank: u64,
}

/// A request, and the length of the value that follows it.
#[repr(C)]
#[derive(Clone, Copy, Default, Pod, Zeroable)]
pub struct Header {
    words: [u64; 3],
    pub length: u64,
}

/// [`Group`](super::group::Group) says what each does.
#[derive(Clone, Copy)]
pub enum Request {
    Advance { epoch: u64, by: u64 },
    LockToRead { start: u64, end: u64 },
    LockToWrite { start: u64, end: u64 },
    Unlock,
    Start { call: u64 },
    Max,
    Sum,
    Join,
}

impl Request {
    fn encode(self) -> [u64; 3] {
        match self {
            Self::Advance { epoch, by } => [0, epoch, by],
            Self::LockToRead { start, end } => [1, start, end],
            Self::LockToWrite { start, end } => [2, start, end],
            Self::Unlock => [3, 0, 0],
            Self::Start { call } => [4, call, 0],
            Self::Max => [5, 0, 0],
            Self::Sum => [6, 0, 0],
            Self::Join => [7, 0, 0],
        }
    }

    pub fn decode(header: Header) -> Option<Self> {
        Some(match header.words {
            [0, epoch, by] => Self::Advance { epoch, by },
            [1, start, end] => Self::LockToRead { start, end },
            [2, start, end] => Self::LockToWrite { start, end },
            [3, ..] => Self::Unlock,
            [4, call, _] => Self::Start { call },
            [5, ..] => Self::Max,
            [6, ..] => Self::Sum,
            [7, ..] => Self::Join,
            _ => return None,
        })
    }
}

/// It is made at the first request. No request is repeated, since it may have taken effect.
pub struct Connection {
    invitation: Invitation,
    rank: u32,
    stream: Option<TcpStream>,
}

impl Connection {
    pub fn new(invitation: Invitation, rank: u32) -> Self {
        Self { invitation, rank, stream: None }
    }

    pub fn ask(&mut self, request: Request, value: &[u8]) -> Result<Reply> {
        let header = Header { words: request.encode(), length: value.len() as u64 };
        let reply = self.stream.take().map_or_else(|| self.connect(), Ok).and_then(|mut stream| {
            let reply = exchange(&mut stream, &[bytemuck::bytes_of(&header), value].concat())?;
            self.stream = Some(stream);
            Ok(reply)
        });
        reply.map_err(|error| {
            let (rank, address) = (self.rank, self.address());
            Class::IO.because(format!(
                "rank {rank} cannot reach rank 0 of its file at {address}: {error}. \
                 SHEAF_INTERFACE chooses the network"
            ))
        })
    }

    fn address(&self) -> SocketAddr {
        let ip = IpAddr::from(Ipv6Addr::from(self.invitation.ip)).to_canonical();
        SocketAddr::new(ip, self.invitation.port)
    }

    fn connect(&self) -> io::Result<TcpStream> {
        if self.invitation.port == 0 {
            return Err(io::Error::other("it could not listen"));
        }
        let mut stream = TcpStream::connect_timeout(&self.address(), CONNECTING)?;
        stream.set_nodelay(true)?;
        let hello = Hello { secret: self.invitation.secret, rank: self.rank.into() };
        exchange(&mut stream, bytemuck::bytes_of(&hello))?;
        Ok(stream)
    }
}

fn exchange(stream: &mut TcpStream, message: &[u8]) -> io::Result<Reply> {
    stream.write_all(message)?;
    let (mut length, mut reply) = ([0; 8], Reply::new());
    stream.read_exact(&mut length)?;
    let length = u64::from_le_bytes(length);
    match stream.take(length).read_to_end(&mut reply)? as u64 == length {
        true => Ok(reply),
        false => Err(io::ErrorKind::UnexpectedEof.into()),
    }
}
