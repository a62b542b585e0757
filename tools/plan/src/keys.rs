//! New keys, and signing with the operator's.

use pawl_core::Lineage;
use pawl_trust::{
    Access, Authority, ClusterId, PrivateKey, PublicKey, Signable, Signed, UserList, Verified,
    VerifiedAccess,
};
use ring::error::KeyRejected;
use ring::rand::{SecureRandom, SystemRandom};
use ring::signature::{Ed25519KeyPair, KeyPair};

const NO_ENTROPY: &str = "the system supplies random numbers";

/// The operator's key, ready to sign for one cluster.
pub struct Signer {
    pub authority: Authority,
    pair: Ed25519KeyPair,
}

impl Signer {
    pub fn new(cluster: ClusterId, key: &PrivateKey) -> Result<Signer, KeyRejected> {
        let pair = Ed25519KeyPair::from_pkcs8(&key.0)?;
        Ok(Signer { authority: Authority::new(cluster, public_key(&pair)), pair })
    }

    pub fn sign<T: Signable>(&self, body: T) -> Signed<T> {
        let cluster = self.authority.cluster;
        let signature = self.pair.sign(&Signed::message(cluster, &body));
        let signature = signature.as_ref().try_into().expect("an Ed25519 signature has 64 bytes");
        Signed::from_parts(cluster, body, signature)
    }

    pub fn sign_and_verify<T: Signable>(&self, body: T) -> Verified<T> {
        self.sign(body).verify(&self.authority).expect("a key verifies its own signature")
    }

    /// Every other list replaces this one.
    pub fn sign_no_users(&self) -> VerifiedAccess {
        self.sign_access(Access::default(), &Lineage::default())
    }

    pub fn sign_access(&self, access: Access, manifest: &Lineage) -> VerifiedAccess {
        let Access { serial, users, revoked, .. } = access;
        let revocations = (revoked.count() > 0).then(|| self.sign_and_verify(revoked));
        VerifiedAccess::new(
            self.sign_and_verify(UserList::new(serial, users, manifest)),
            revocations,
        )
    }
}

pub fn generate_ed25519() -> (PrivateKey, PublicKey) {
    let pkcs8 = Ed25519KeyPair::generate_pkcs8(&SystemRandom::new()).expect(NO_ENTROPY);
    let pair = Ed25519KeyPair::from_pkcs8(pkcs8.as_ref()).expect("ring reads its own keys");
    (PrivateKey(pkcs8.as_ref().to_vec()), public_key(&pair))
}

pub fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    SystemRandom::new().fill(&mut bytes).expect(NO_ENTROPY);
    bytes
}

fn public_key(pair: &Ed25519KeyPair) -> PublicKey {
    PublicKey(pair.public_key().as_ref().try_into().expect("an Ed25519 key has 32 bytes"))
}
