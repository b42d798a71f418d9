//! A connection's TLS state, which its two halves share. It never touches the socket.

use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use rustls::{AlertDescription as Alert, Connection, Error};
use sheaf_core::message::PROTOCOL_VERSION;

use super::frame::invalid;
use super::{BulkCipher, BulkKey, Decrypt};

/// More than TLS adds to a full record, and to each kilobyte of a long run of them.
const OVERHEAD: usize = 32;

/// The labels under which TLS exports the keys for the bulk that each end sends.
const DIALLERS_LABEL: &[u8] = b"EXPERIMENTAL sheaf bulk of the dialler";
const LISTENERS_LABEL: &[u8] = b"EXPERIMENTAL sheaf bulk of the listener";

#[derive(Clone)]
pub struct Tls(Arc<Mutex<Connection>>);

impl Tls {
    pub fn new(mut connection: Connection) -> Self {
        // The writer bounds what it encrypts at once.
        connection.set_buffer_limit(None);
        Self(Arc::new(Mutex::new(connection)))
    }

    pub fn is_handshaking(&self) -> bool {
        self.0.lock().is_handshaking()
    }

    /// Fails if the other end named no protocol. To name another one fails the handshake itself.
    pub fn require_protocol(&self) -> io::Result<()> {
        let is_agreed = self.0.lock().alpn_protocol().is_some();
        if is_agreed { Ok(()) } else { Err(verdict(Error::NoApplicationProtocol)) }
    }

    /// TLS's own pending records, such as the alert that follows a failure.
    pub fn own_records(&self) -> io::Result<Bytes> {
        drain(&mut self.0.lock(), 0)
    }

    /// The cipher for the bulk that this end sends. A second one would repeat its nonces.
    pub fn sealer(&self) -> BulkCipher {
        self.cipher(if self.is_dialler() { DIALLERS_LABEL } else { LISTENERS_LABEL })
    }

    fn is_dialler(&self) -> bool {
        matches!(*self.0.lock(), Connection::Client(_))
    }

    fn cipher(&self, label: &'static [u8]) -> BulkCipher {
        let connection = self.0.clone();
        BulkCipher::new(move |number| {
            let (key, context) = (BulkKey::default(), number.to_be_bytes());
            connection.lock().export_keying_material(key, label, Some(&context)).map_err(invalid)
        })
    }

    /// The records that carry `plain`, perhaps among some of TLS's own.
    pub fn encrypt(&self, plain: &[Bytes]) -> io::Result<Bytes> {
        let slices: Vec<_> = plain.iter().map(|part| IoSlice::new(part)).collect();
        let mut connection = self.0.lock();
        let length = connection.writer().write_vectored(&slices)?;
        if length < plain.iter().map(Bytes::len).sum() {
            return Err(ErrorKind::WriteZero.into());
        }
        drain(&mut connection, length + (length / 1024 + 1) * OVERHEAD)
    }
}

fn drain(connection: &mut Connection, expected: usize) -> io::Result<Bytes> {
    let mut records = Vec::with_capacity(expected);
    while connection.wants_write() {
        connection.write_tls(&mut records)?;
    }
    Ok(records.into())
}

impl Decrypt for Tls {
    fn open(&mut self, mut record: &[u8]) -> io::Result<()> {
        let mut connection = self.0.lock();
        while !record.is_empty() {
            if connection.read_tls(&mut record)? == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
        }
        connection.process_new_packets().map(drop).map_err(verdict)
    }

    fn take(&mut self, into: &mut [u8]) -> usize {
        // Whatever the reason for having nothing, the next record or its absence will show it.
        self.0.lock().reader().read(into).unwrap_or(0)
    }

    fn opener(&self) -> BulkCipher {
        self.cipher(if self.is_dialler() { LISTENERS_LABEL } else { DIALLERS_LABEL })
    }

    fn shrink(&mut self) {
        struct NothingYet;
        impl Read for NothingYet {
            fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
                Err(ErrorKind::WouldBlock.into())
            }
        }
        // rustls cuts its buffer back when it prepares to read.
        self.0.lock().read_tls(&mut NothingYet).ok();
    }
}

/// Tells a wrong key and a wrong version, whichever end noticed, from mere damage.
fn verdict(error: Error) -> io::Error {
    match error {
        Error::InvalidCertificate(_)
        | Error::NoCertificatesPresented
        | Error::AlertReceived(
            Alert::AccessDenied
            | Alert::BadCertificate
            | Alert::CertificateExpired
            | Alert::CertificateRequired
            | Alert::CertificateUnknown
            | Alert::DecryptError
            | Alert::UnknownCA
            | Alert::UnsupportedCertificate,
        ) => io::Error::new(ErrorKind::PermissionDenied, format!("the keys differ: {error}")),
        Error::NoApplicationProtocol | Error::AlertReceived(Alert::NoApplicationProtocol) => {
            let reason =
                format!("the other end does not speak Sheaf's protocol {PROTOCOL_VERSION}");
            io::Error::new(ErrorKind::Unsupported, reason)
        }
        _ => invalid(error),
    }
}
