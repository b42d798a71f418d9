//! Telling our callers from strangers by the first message of their handshake.
//!
//! The key itself shows only in the last message, for which a crowded listener cannot wait long. So the
//! first names, as one more application protocol, a *pass* that only holders of the key can work out.
//!
//! A pass lets nobody in. It only earns a caller the time to finish its handshake.

use std::sync::{Arc, OnceLock};

use rustls::ServerConfig;
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;

#[derive(Debug, Clone, Copy)]
pub struct Pass([u8; 16]);

/// The check of one caller's pass. Clones share its result.
#[derive(Debug, Clone)]
pub struct PassCheck {
    /// Whether the handshake ends at once without the pass.
    is_required: bool,
    shown: Arc<OnceLock<bool>>,
}

impl PassCheck {
    pub fn new(is_required: bool) -> Self {
        Self { is_required, shown: Arc::default() }
    }

    /// Whether the caller's first message had the pass, once that message has been read.
    pub fn was_shown(&self) -> Option<bool> {
        self.shown.get().copied()
    }
}

impl Pass {
    /// The pass of those who have the certificate of this `authority`, which is never sent.
    pub fn of(authority: &[u8]) -> Self {
        let suite = rustls::crypto::ring::cipher_suite::TLS13_AES_128_GCM_SHA256;
        let sha256 = suite.tls13().expect("the suite is of TLS 1.3").common.hash_provider;
        let digest = sha256.hash(&[b"sheaf pass", authority].concat());
        Self(*digest.as_ref().first_chunk().expect("a digest has 32 bytes"))
    }

    pub fn as_protocol(self) -> Vec<u8> {
        self.0.into()
    }

    /// As `config`, for one connection. It makes the `check`.
    pub fn checked_by(self, config: &ServerConfig, check: PassCheck) -> Arc<ServerConfig> {
        let mut config = config.clone();
        let certificates = config.cert_resolver;
        config.cert_resolver = Arc::new(Resolver { pass: self, check, certificates });
        config.into()
    }
}

/// Only the choice of a certificate gets to see all the protocols that a caller names.
#[derive(Debug)]
struct Resolver {
    pass: Pass,
    check: PassCheck,
    certificates: Arc<dyn ResolvesServerCert>,
}

impl ResolvesServerCert for Resolver {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let has_pass = hello.alpn().is_some_and(|mut named| named.any(|it| it == self.pass.0));
        self.check.shown.get_or_init(|| has_pass);
        self.certificates.resolve(hello).filter(|_| has_pass || !self.check.is_required)
    }
}
