//! The cluster's key: one certificate that every process shows, and the authority that signed it.
//!
//! Both have the same private key. Its holder can do anything already, and so may as well sign a
//! certificate for its own address, which etcd's members demand of each other.

use std::error::Error;
use std::fs::{self, DirBuilder, OpenOptions, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;
use std::sync::Arc;

use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa,
    KeyPair, KeyUsagePurpose, PKCS_ECDSA_P256_SHA256, PKCS_ED25519, date_time_ymd,
};
use rustls::client::Resumption;
use rustls::crypto::ring::kx_group;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, PrivatePkcs8KeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore, ServerConfig, SupportedProtocolVersion};
use sheaf_core::message::PROTOCOL_VERSION;

use super::pass::Pass;
use crate::Secret;

const CERTIFICATE_FILE: &str = "cert.pem";
/// What comes before the 32 bytes of an Ed25519 key in PKCS #8. See RFC 8410, section 10.3.
const ED25519: [u8; 16] = [48, 46, 2, 1, 0, 48, 5, 6, 3, 43, 101, 112, 4, 34, 4, 32];

/// What a process shows, and what it demands of others.
#[derive(Clone)]
pub struct Keys {
    pub(super) dialing: Arc<ClientConfig>,
    pub(super) listening: Arc<ServerConfig>,
    foreign: Arc<ClientConfig>,
    authority: CertificateDer<'static>,
    pub(super) pass: Pass,
}

impl Keys {
    /// The DNS name in every certificate.
    pub const NAME: &str = "sheaf";
    /// The file that holds the authority's certificate.
    pub const AUTHORITY_FILE: &str = "ca.pem";
    /// The file that holds the private key.
    pub const KEY_FILE: &str = "key.pem";

    /// Makes a new key in `secret_dir`, for its owner's eyes only. Never replaces one.
    /// The files are synced, and syncing the directory is left to the caller.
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
        Ok(())
    }

    /// Reads `ca.pem`, `cert.pem` and `key.pem`.
    pub fn load(secret_dir: &Path) -> io::Result<Self> {
        let authority = read_pem(&secret_dir.join(Self::AUTHORITY_FILE))?;
        let certificate = read_pem(&secret_dir.join(CERTIFICATE_FILE))?;
        let key = read_pem(&secret_dir.join(Self::KEY_FILE))?;
        Self::configure(authority, certificate, key)
            .map_err(|error| key_error(secret_dir, io::ErrorKind::InvalidData, &*error))
    }

    /// The key that every holder of `secret` derives from it.
    pub fn from_secret(secret: &Secret) -> Self {
        let derive = || -> Result<Self, Box<dyn Error>> {
            let seed = secret.0.into_iter().flat_map(u64::to_le_bytes);
            let private = PrivatePkcs8KeyDer::from(Vec::from_iter(ED25519.into_iter().chain(seed)));
            let key = KeyPair::from_pkcs8_der_and_sign_algo(&private, &PKCS_ED25519)?;
            let member =
                CertificateDer::from_pem_slice(certificate(&key, &[Self::NAME])?.as_bytes())?;
            Self::configure(authority(&key)?.der().clone(), member, private.into())
        };
        derive().expect("any 32 bytes are an Ed25519 key")
    }

    /// A certificate, as PEM, that is also good for `hosts`, which are names or IP addresses.
    pub fn certify(secret_dir: &Path, hosts: &[&str]) -> io::Result<String> {
        let key = fs::read_to_string(secret_dir.join(Self::KEY_FILE))?;
        let names = [&[Self::NAME], hosts].concat();
        let issued = KeyPair::from_pem(&key).and_then(|key| certificate(&key, &names));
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
        let pass = Pass::of(&authority);
        dialing.alpn_protocols.push(pass.as_protocol());
        Ok(Self {
            dialing: dialing.into(),
            listening: listening.into(),
            foreign: foreign.into(),
            authority,
            pass,
        })
    }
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
    let text = fs::read(path).map_err(|error| key_error(path, error.kind(), &error))?;
    // It cannot be skipped, since etcd and the operator's other programs read these files too.
    let marks: [&[u8]; 3] = [b"\xef\xbb\xbf-", b"\xff\xfe", b"\xfe\xff"];
    if marks.iter().any(|mark| text.starts_with(mark)) {
        let why = "it begins with a byte order mark. Save it as plain ASCII, or copy it again";
        return Err(key_error(path, io::ErrorKind::InvalidData, &io::Error::other(why)));
    }
    T::from_pem_slice(&text).map_err(|error| key_error(path, io::ErrorKind::InvalidData, &error))
}

fn key_error(path: &Path, kind: io::ErrorKind, error: &dyn Error) -> io::Error {
    io::Error::new(kind, format!("{}: {error}", path.display()))
}
