//! Key exchanges whose secrets are the enclave's. Whoever chooses the secret can read and forge all of
//! a connection, and rustls's own exchanges ask the operating system, which is the host's.
//!
//! The arithmetic is still ring's. Only the source of the secret differs.

use ring::agreement::{self, Algorithm, EphemeralPrivateKey, PublicKey, UnparsedPublicKey};
use rustls::crypto::{
    ActiveKeyExchange, GetRandomFailed, SecureRandom, SharedSecret, SupportedKxGroup,
};
use rustls::{Error, NamedGroup, PeerMisbehaved};

/// The same for both curves.
const SECRET_BYTES: usize = 32;

/// Those of [`super::PROVIDER`], in its order.
pub(super) fn groups(random: &'static dyn SecureRandom) -> Vec<&'static dyn SupportedKxGroup> {
    let curves =
        [(NamedGroup::X25519, &agreement::X25519), (NamedGroup::secp256r1, &agreement::ECDH_P256)];
    let group = |(name, curve)| &*Box::leak(Box::new(Group { name, curve, random })) as _;
    curves.map(group).into()
}

#[derive(Debug)]
struct Group {
    name: NamedGroup,
    curve: &'static Algorithm,
    random: &'static dyn SecureRandom,
}

struct Exchange {
    name: NamedGroup,
    secret: EphemeralPrivateKey,
    share: PublicKey,
}

impl SupportedKxGroup for Group {
    /// One number in 2^32 is no secret for P-256. That handshake fails, and is made again.
    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, Error> {
        let mut bytes = [0; SECRET_BYTES];
        self.random.fill(&mut bytes)?;
        #[expect(deprecated, reason = "ring has no other way to be given a secret")]
        let source = ring::test::rand::FixedSliceRandom { bytes: &bytes };
        let secret =
            EphemeralPrivateKey::generate(self.curve, &source).map_err(|_| GetRandomFailed)?;
        let share = secret.compute_public_key().map_err(|_| GetRandomFailed)?;
        Ok(Box::new(Exchange { name: self.name, secret, share }))
    }

    fn name(&self) -> NamedGroup {
        self.name
    }
}

impl ActiveKeyExchange for Exchange {
    /// ring refuses a point that is compressed, off the curve or of small order.
    fn complete(self: Box<Self>, their_share: &[u8]) -> Result<SharedSecret, Error> {
        let theirs = UnparsedPublicKey::new(self.secret.algorithm(), their_share);
        agreement::agree_ephemeral(self.secret, &theirs, |shared| SharedSecret::from(shared))
            .map_err(|_| PeerMisbehaved::InvalidKeyShare.into())
    }

    fn pub_key(&self) -> &[u8] {
        self.share.as_ref()
    }

    fn group(&self) -> NamedGroup {
        self.name
    }
}
