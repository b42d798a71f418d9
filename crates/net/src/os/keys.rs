//! The cluster's key: one certificate that every process shows, and the authority that signed it.
//!
//! Both have the same private key. Its holder can do anything already, and so may as well sign a
//! certificate for its own address, which etcd's members demand of each other.

use std::error::Error;
use std::fs::{self, DirBuilder, File, OpenOptions, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;
use std::sync::Arc;

use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa,
    KeyPair, KeyUsagePurpose, PKCS_ECDSA_P256_SHA256, date_time_ymd,
};
use rustls::client::Resumption;
use rustls::crypto::ring::kx_group;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore, ServerConfig, SupportedProtocolVersion};
use sheaf_core::codec::checksum;
use sheaf_core::message::PROTOCOL_VERSION;

use super::folder::hard_link;
use crate::if_present;

const CERTIFICATE_FILE: &str = "cert.pem";

/// What a process shows, and what it demands of others.
#[derive(Clone)]
pub struct Keys {
    pub(super) dialing: Arc<ClientConfig>,
    pub(super) listening: Arc<ServerConfig>,
    foreign: Arc<ClientConfig>,
    authority: CertificateDer<'static>,
}

impl Keys {
    /// The DNS name in every certificate.
    pub const NAME: &str = "sheaf";
    /// The file that holds the authority's certificate.
    pub const AUTHORITY_FILE: &str = "ca.pem";
    /// The file that holds the private key.
    pub const KEY_FILE: &str = "key.pem";

    /// Makes a new key in `secret_dir`, for its owner's eyes only. Never replaces one.
    pub fn generate(secret_dir: &Path) -> io::Result<()> {
        DirBuilder::new().recursive(true).mode(0o700).create(secret_dir)?;
        fs::set_permissions(secret_dir, Permissions::from_mode(0o700))?;
        for (name, text) in issue().map_err(io::Error::other)? {
            let path = secret_dir.join(name);
            let mut file =
                OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?;
            file.write_all(text.as_bytes())?;
            file.sync_all()?;
        }
        File::open(secret_dir)?.sync_all()
    }

    /// Reads `ca.pem`, `cert.pem` and `key.pem`.
    pub fn load(secret_dir: &Path) -> io::Result<Self> {
        let authority = read_pem(&secret_dir.join(Self::AUTHORITY_FILE))?;
        let certificate = read_pem(&secret_dir.join(CERTIFICATE_FILE))?;
        let key = read_pem(&secret_dir.join(Self::KEY_FILE))?;
        Self::configure(authority, certificate, key)
            .map_err(|error| complaint(secret_dir, io::ErrorKind::InvalidData, &*error))
    }

    /// Reads a key from one file. The first process to find none makes it, for its owner's eyes only.
    pub fn shared_through(path: &Path) -> io::Result<Self> {
        let text = match if_present(fs::read(path))? {
            Some(text) => text,
            None => publish_new_key(path).and_then(|()| fs::read(path))?,
        };
        let parse = || -> Result<Self, Box<dyn Error>> {
            let mut certificates = CertificateDer::pem_slice_iter(&text);
            let mut next = || certificates.next().ok_or("a certificate is missing");
            Self::configure(next()??, next()??, PrivateKeyDer::from_pem_slice(&text)?)
        };
        let advice = |error| format!("{} is damaged, and may be removed: {error}", path.display());
        parse().map_err(|error| io::Error::other(advice(error)))
    }

    /// A certificate, as PEM, that is also good for `host`, which is a name or an IP address.
    pub fn certify(secret_dir: &Path, host: &str) -> io::Result<String> {
        let key = fs::read_to_string(secret_dir.join(Self::KEY_FILE))?;
        let issued = KeyPair::from_pem(&key).and_then(|key| certificate(&key, &[Self::NAME, host]));
        issued.map_err(io::Error::other)
    }

    /// For reaching another program that holds this key, such as etcd. It names no application
    /// protocol, and also allows TLS 1.2, which is the newest that early etcd 3.4 speaks.
    pub fn client_config(&self) -> Arc<ClientConfig> {
        self.foreign.clone()
    }

    /// For serving other programs that hold this key, and only those. It names no application
    /// protocol.
    pub fn server_config(&self) -> Arc<ServerConfig> {
        let mut config = ServerConfig::clone(&self.listening);
        config.alpn_protocols.clear();
        config.into()
    }

    /// The authority's certificate, which differs from cluster to cluster and is never sent.
    pub fn authority(&self) -> &[u8] {
        &self.authority
    }

    fn configure(
        authority: CertificateDer<'static>,
        certificate: CertificateDer<'static>,
        key: PrivateKeyDer<'static>,
    ) -> Result<Self, Box<dyn Error>> {
        #[allow(
            deprecated,
            reason = "ring lacks post-quantum key exchange, but is simple to build"
        )]
        let mut provider = rustls::crypto::ring::default_provider();
        // The default starts with P-384, which makes a handshake several times as slow.
        provider.kx_groups = vec![kx_group::X25519, kx_group::SECP256R1];
        let provider = Arc::new(provider);
        let mut roots = RootCertStore::empty();
        roots.add(authority.clone())?;
        let roots = Arc::new(roots);
        let ours = CertifiedKey::from_der(vec![certificate], key, &provider)?;
        let ours = Arc::new(SingleCertAndKey::from(ours));

        let client = |versions: &[&'static SupportedProtocolVersion]| {
            let mut config = ClientConfig::builder_with_provider(provider.clone())
                .with_protocol_versions(versions)?
                .with_root_certificates(roots.clone())
                .with_client_cert_resolver(ours.clone());
            config.resumption = Resumption::disabled();
            Ok::<_, rustls::Error>(config)
        };
        let (mut dialing, foreign) = (client(&[&TLS13])?, client(rustls::ALL_VERSIONS)?);
        dialing.alpn_protocols = vec![format!("sheaf/{PROTOCOL_VERSION}").into_bytes()];

        let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone());
        let mut listening = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier.build()?)
            .with_cert_resolver(ours);
        listening.send_tls13_tickets = 0;
        listening.alpn_protocols = dialing.alpn_protocols.clone();
        Ok(Self {
            dialing: dialing.into(),
            listening: listening.into(),
            foreign: foreign.into(),
            authority,
        })
    }
}

/// Puts a new key at `path`, whole or not at all, unless another process does so first.
fn publish_new_key(path: &Path) -> io::Result<()> {
    let text = issue().map_err(io::Error::other)?.map(|(_, text)| text).concat();
    let draft = path.with_extension(format!("{:08x}", checksum(text.as_bytes())));
    path.parent().map(fs::create_dir_all).transpose()?;
    let publish = || {
        let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(&draft)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        drop(file);
        hard_link(&draft, path)
    };
    let published = publish();
    fs::remove_file(&draft).ok();
    published.or_else(|error| if path.exists() { Ok(()) } else { Err(error) })
}

/// The names and contents of a new key's files. rcgen's default, P-384, is slow to check.
fn issue() -> Result<[(&'static str, String); 3], rcgen::Error> {
    let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?;
    Ok([
        (Keys::AUTHORITY_FILE, authority(&key)?.pem()),
        (CERTIFICATE_FILE, certificate(&key, &[Keys::NAME])?),
        (Keys::KEY_FILE, key.serialize_pem()),
    ])
}

fn authority(key: &KeyPair) -> Result<CertifiedIssuer<'static, &KeyPair>, rcgen::Error> {
    let mut authority = timeless("Sheaf cluster authority", &[])?;
    authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    authority.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    CertifiedIssuer::self_signed(authority, key)
}

fn certificate(key: &KeyPair, names: &[&str]) -> Result<String, rcgen::Error> {
    let mut member = timeless(Keys::NAME, names)?;
    member.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    member.extended_key_usages =
        vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
    Ok(member.signed_by(key, &*authority(key)?)?.pem())
}

/// A certificate that neither a wrong clock nor old age can make invalid.
fn timeless(subject: &str, names: &[&str]) -> Result<CertificateParams, rcgen::Error> {
    let names: Vec<_> = names.iter().map(ToString::to_string).collect();
    let mut certificate = CertificateParams::new(names)?;
    certificate.distinguished_name.push(DnType::CommonName, subject);
    certificate.not_before = date_time_ymd(1970, 1, 1);
    certificate.not_after = date_time_ymd(9999, 1, 1);
    Ok(certificate)
}

fn read_pem<T: PemObject>(path: &Path) -> io::Result<T> {
    let text = fs::read(path).map_err(|error| complaint(path, error.kind(), &error))?;
    T::from_pem_slice(&text).map_err(|error| complaint(path, io::ErrorKind::InvalidData, &error))
}

fn complaint(path: &Path, kind: io::ErrorKind, error: &dyn Error) -> io::Error {
    io::Error::new(kind, format!("{}: {error}", path.display()))
}
