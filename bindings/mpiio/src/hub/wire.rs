//! What carries the bytes between a rank and a hub: mutual TLS, unless they stay on one machine.

use std::io::{self, Read, Write};
use std::net::TcpStream;

use bytemuck::{Pod, Zeroable};
use rustls::ClientConnection;
use sheaf_net::os::Keys;

/// What both ends derive their TLS keys from. All zeros means that nothing is encrypted.
#[repr(C)]
#[derive(Clone, Copy, Default, PartialEq, Eq, Pod, Zeroable)]
pub struct HubKey([u8; 32]);

impl HubKey {
    pub fn random() -> io::Result<Self> {
        random_bytes().map(Self)
    }

    pub fn encrypts(self) -> bool {
        self != Self::default()
    }

    pub fn derive(self) -> Option<Keys> {
        let words: [u64; 4] = bytemuck::cast(self.0);
        self.encrypts().then(|| Keys::from_secret(&words.into()))
    }
}

pub fn random_bytes<const N: usize>() -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    std::fs::File::open("/dev/urandom")?.read_exact(&mut bytes)?;
    Ok(bytes)
}

/// A rank's end of a connection.
pub struct Wire {
    pub socket: TcpStream,
    tls: Option<Box<ClientConnection>>,
}

impl Wire {
    /// With `keys`, the first exchange begins with a handshake.
    pub fn new(socket: TcpStream, keys: Option<&Keys>) -> io::Result<Self> {
        let name = Keys::NAME.try_into().map_err(io::Error::other)?;
        let tls = keys.map(|keys| ClientConnection::new(keys.client_config(), name));
        Ok(Self { socket, tls: tls.transpose().map_err(io::Error::other)?.map(Box::new) })
    }

    /// Sends `message`, and gives the reply.
    pub fn exchange(&mut self, message: &[u8]) -> io::Result<Vec<u8>> {
        let mut socket = Unsignalled(&self.socket);
        match self.tls.as_deref_mut() {
            Some(tls) => exchange(rustls::Stream::new(tls, &mut socket), message),
            None => exchange(socket, message),
        }
    }
}

fn exchange(mut stream: impl Read + Write, message: &[u8]) -> io::Result<Vec<u8>> {
    stream.write_all(message)?;
    stream.flush()?;
    let mut length = [0; 8];
    stream.read_exact(&mut length)?;
    let length = u64::from_le_bytes(length);
    let mut reply = Vec::new();
    match stream.take(length).read_to_end(&mut reply)? as u64 == length {
        true => Ok(reply),
        false => Err(io::ErrorKind::UnexpectedEof.into()),
    }
}

/// Hides a socket's vectored write from rustls. That one can raise `SIGPIPE`, which would end the program.
struct Unsignalled<'a>(&'a TcpStream);

impl Read for Unsignalled<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer)
    }
}

impl Write for Unsignalled<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        loop {
            match self.0.write(bytes) {
                // A flush by rustls would fail on this.
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                written => return written,
            }
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
