//! From a connected socket to a [`Pipe`]: mutual TLS 1.3, and then the listener's [`Terms`].
//!
//! In TLS 1.3 the dialling end finishes before its certificate has been judged. Waiting for the
//! terms is what lets it report a wrong key from the dial itself.

use std::io::{self, ErrorKind};

use rustls::{ClientConnection, Connection, ServerConnection};
use serde::{Deserialize, Serialize};
use sheaf_core::codec::{decode, encode};

use super::credentials::Credentials;
use super::frame::invalid;
use super::pass::PassCheck;
use super::socket::{Priority, Stream};
use super::tls::Tls;
use super::writer::FrameWriter;
use super::{FrameReader, Keys, Protection, Site};
use crate::{Address, Frame, Pipe, Receiver, Sender};

/// The most that the other end may send before it has shown the key. Ours send about a kilobyte.
const MAX_HANDSHAKE: usize = 8 << 10;
const REDIALS: usize = 3;

/// The first frame on every connection: the terms, or why the listener cannot keep the connection.
type Greeting = Result<Terms, String>;

/// The terms on which a listener keeps a connection.
#[derive(Clone, Serialize, Deserialize)]
pub struct Terms {
    /// For both directions.
    protection: Protection,
    /// Gives away a relay from another local name. A relay that has held this very name is stopped
    /// only by its user id: see [`Credentials::keys_for`].
    local_name: Option<String>,
}

impl Terms {
    /// What the listener at `address` says.
    pub fn new(site: &Site, address: &Address) -> Self {
        let protection = match address {
            Address::Local(_) => Protection::Bare,
            Address::Network(_) if site.cluster.trust_network => Protection::Checksummed,
            Address::Network(_) => Protection::Encrypted,
        };
        Self { protection, local_name: local_name(address).cloned() }
    }
}

fn local_name(address: &Address) -> Option<&String> {
    match address {
        Address::Local(name) => Some(name),
        Address::Network(_) => None,
    }
}

/// The dialling end's part. A crowded listener hangs up on the slow, who then queue again.
pub async fn dial(keys: Credentials, address: Address, priority: Priority) -> io::Result<Pipe> {
    let hang_ups = [ErrorKind::UnexpectedEof, ErrorKind::ConnectionReset, ErrorKind::BrokenPipe];
    for _ in 0..REDIALS {
        match dial_once(&keys, &address, priority).await {
            Err(error) if hang_ups.contains(&error.kind()) => {}
            outcome => return outcome,
        }
    }
    dial_once(&keys, &address, priority).await
}

async fn dial_once(keys: &Credentials, address: &Address, priority: Priority) -> io::Result<Pipe> {
    let stream = Stream::connect(address, priority).await?;
    let name = Keys::NAME.try_into().map_err(invalid)?;
    let connection =
        ClientConnection::new(keys.keys_for(&stream)?.dialing, name).map_err(invalid)?;
    let mut halves = Authenticated::authenticate(stream, connection.into()).await?;
    let greeting: Greeting = decode(&halves.reader.head().await?.0).map_err(invalid)?;
    let terms = greeting.map_err(|why| io::Error::other(format!("the other end is {why}")))?;
    if terms.local_name.as_ref() != local_name(address) {
        return Err(invalid(format!("{address} is a relay to some other listener")));
    }
    Ok(halves.into_pipe(terms.protection))
}

/// The listening end's part.
pub async fn greet(
    stream: Stream,
    keys: Credentials,
    terms: Terms,
    check: PassCheck,
) -> io::Result<Pipe> {
    let protection = terms.protection;
    Ok(answer(stream, keys, Ok(terms), check).await?.into_pipe(protection))
}

/// The listening end's part, if it cannot keep the connection. `why` completes "it is".
pub async fn turn_away(stream: Stream, keys: Credentials, why: String) -> io::Result<()> {
    answer(stream, keys, Err(why), PassCheck::new(false)).await.map(drop)
}

async fn answer(
    stream: Stream,
    keys: Credentials,
    greeting: Greeting,
    check: PassCheck,
) -> io::Result<Authenticated> {
    let Keys { listening, pass, .. } = keys.keys_for(&stream)?;
    let connection = ServerConnection::new(pass.checked_by(&listening, check)).map_err(invalid)?;
    let mut halves = Authenticated::authenticate(stream, connection.into()).await?;
    halves.writer.send(vec![Frame::new(encode(&greeting), Vec::new())]).await?;
    Ok(halves)
}

struct Authenticated {
    reader: FrameReader<Stream, Tls>,
    writer: FrameWriter,
}

impl Authenticated {
    async fn authenticate(stream: Stream, connection: Connection) -> io::Result<Self> {
        stream.tune()?;
        let (tls, protection) = (Tls::new(connection), Protection::Encrypted);
        let mut reader = FrameReader::new(stream.clone(), tls.clone(), protection);
        let writer = FrameWriter::new(stream, tls, protection);
        let mut allowance = MAX_HANDSHAKE;
        writer.flush().await?;
        while writer.tls.is_handshaking() {
            let opened = reader.open_record(allowance).await;
            // If the handshake has failed, this sends the alert that tells the other end why.
            let flushed = writer.flush().await;
            allowance -= opened?;
            flushed?;
        }
        writer.tls.require_protocol()?;
        Ok(Self { reader, writer })
    }

    fn into_pipe(self, protection: Protection) -> Pipe {
        let Self { mut reader, mut writer } = self;
        (reader.protection, writer.protection) = (protection, protection);
        Pipe { progress: reader.progress(), sender: Box::new(writer), receiver: Box::new(reader) }
    }
}
