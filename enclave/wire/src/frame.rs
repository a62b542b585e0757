//! Frames: a four-byte length, then the Borsh encoding. A [batch](crate::Encoder) is the one exception.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_core::{
    AdmissionMessage, Changes, CrashVector, Epoch, Finding, Incarnation, Inquiry, Key, Message,
    Order, Probe, Report, ShardId, Status, StatusPoll,
};
use pawl_trust::manifest::MAX_MANIFEST_BYTES;
use pawl_trust::{
    Amendment, Identity, KeyProof, KeyReport, MAX_ACCESS_BYTES, MAX_REVOCATION_BYTES, Manifest,
    Signable, Signed, SignedAccess,
};

/// Above the largest page, and above the status of a node with the most shards there can be.
pub const MAX_FRAME_BYTES: usize = 8 << 20;
const _: () =
    assert!(MAX_ACCESS_BYTES + 2 * MAX_REVOCATION_BYTES + SHORT_FRAME_BYTES <= MAX_FRAME_BYTES);
const _: () = assert!(MAX_MANIFEST_BYTES + SHORT_FRAME_BYTES <= MAX_FRAME_BYTES);
/// Room for a hello apart from its list of users, and for whatever the observer may ask.
pub const SHORT_FRAME_BYTES: usize = 1 << 10;
/// That many of the longest keys fill half a frame.
pub const LOST_KEYS_PER_PAGE: usize = 4096;

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Frame {
    Message(Message),
    /// Asks for a `Status`.
    Survey,
    Status(Box<Status>),
    Orders(Box<Signed<Orders>>),
    /// The sender's users and revocations, which have changed since its hello.
    Access(Box<SignedAccess>),
    /// Asks for `LostKeys`. Only the operator and the observer may, since it shows keys.
    ListLost {
        shard: ShardId,
        after: Option<Key>,
    },
    /// The next keys in order, or `None` if no replica of that shard serves here. A page of fewer
    /// than [`LOST_KEYS_PER_PAGE`] is the last.
    LostKeys(Option<Vec<Key>>),
    /// The sender's manifest, which the receiver is not known to have. It comes ahead of every
    /// frame that relies on it.
    Manifest(Box<Signed<Manifest>>),
    /// The same in short, for a node that is known to have the manifest before it.
    Amendment(Box<Amendment>),
    /// The heartbeat. It asks for an `Echo`.
    Probe(Probe),
    Echo(Probe),
    /// The operator asks for `Drained`, and perhaps first for a new drain of these processes to begin.
    Drain {
        begins: Option<CrashVector>,
    },
    /// The numbers of the last drains that this process has begun and ended.
    Drained {
        begun: u64,
        ended: u64,
    },
    /// Asks for `Marked`, which comes behind all that the other end has sent on this link so far.
    Mark,
    Marked,
    Dismissal(Box<Signed<Dismissal>>),
    /// The operator asks for `Turn`. The node's list of users comes ahead of that, if it is newer.
    Claim {
        claim: pawl_core::Claim,
        dates: pawl_core::Dates,
        access_version: u64,
    },
    Turn {
        is_granted: bool,
        /// Of the claims that were granted before this one.
        latest: pawl_core::Dates,
        unix_time: pawl_core::Micros,
    },
    /// The operator asks for a `Finding`, before a salvage.
    Inquiry {
        shard: ShardId,
        inquiry: Box<Inquiry>,
    },
    /// With the member's incarnation. `None` if the node has no member of that shard.
    Finding(Option<Box<(Incarnation, Finding)>>),
    /// Between a new process and a voter of its cell.
    Admission(Box<AdmissionMessage>),
    /// For the receiver to merge into its crash vector. There is no reply.
    Vector(CrashVector),
    /// One node asks another for `Changes` to its status.
    StatusPoll(Box<StatusPoll>),
    Changes(Box<Changes>),
    /// The operator asks for `Keys`.
    AskKeys,
    /// `None` from a node that has only just started.
    Keys(Option<Box<KeyReport>>),
    /// The sender holds this key too. Its link takes note, and no event loop sees it.
    KeyProof(Box<KeyProof>),
    /// The sender is stopping. It asks for `Marked`, once the writes that the receiver has under way have ended.
    Leaving,
    /// The sender has gone over to this history, whose manifest the receiver has already.
    Lineage(Box<pawl_core::Lineage>),
}

/// Each part names the incarnation that it is for, which is what makes a replay harmless.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Orders {
    pub replicas: Vec<Order>,
}

impl Orders {
    /// The same orders, in parts that each fit in a frame once they are signed.
    pub fn into_parts(self) -> Vec<Orders> {
        let (mut parts, mut part, mut bytes) = (Vec::new(), Orders::default(), 0);
        for order in self.replicas {
            let length = borsh::object_length(&order).expect("it is plain data");
            if bytes + length > MAX_FRAME_BYTES - SHORT_FRAME_BYTES {
                parts.push(std::mem::take(&mut part));
                bytes = 0;
            }
            bytes += length;
            part.replicas.push(order);
        }
        parts.push(part);
        parts
    }
}

impl Signable for Orders {
    const PURPOSE: &str = "orders";
}

/// A stop's order to exit. A resume needs no new process, so the order must also say which stop it ends.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Dismissal {
    pub process: Incarnation,
    /// The last that the operator had used, indexed by shard.
    pub ballots: Vec<Epoch>,
}

impl Signable for Dismissal {
    const PURPOSE: &str = "dismissal";
}

impl Dismissal {
    /// Whether this report shows that a later command has begun.
    pub fn is_overtaken_by(&self, report: &Report) -> bool {
        self.ballots.get(usize::from(report.shard)).is_some_and(|&it| report.last_ballot() > it)
    }
}

pub fn encode(body: &impl BorshSerialize, out: &mut Vec<u8>) {
    let start = out.len();
    out.extend_from_slice(&[0; 4]);
    body.serialize(out).expect("writing to memory succeeds");
    let length = (out.len() - start - 4) as u32;
    out[start..start + 4].copy_from_slice(&length.to_le_bytes());
}

/// Takes one frame off the front of `input`, or nothing if it has not all come yet.
pub fn decode<T: BorshDeserialize>(input: &mut &[u8]) -> io::Result<Option<T>> {
    let Some((length, rest)) = input.split_first_chunk() else { return Ok(None) };
    let Some((body, rest)) = rest.split_at_checked(body_length(*length, MAX_FRAME_BYTES)?) else {
        return Ok(None);
    };
    *input = rest;
    borsh::from_slice(body).map(Some)
}

pub(crate) fn longest_frame_from(peer: Identity) -> usize {
    if peer == Identity::Observer { SHORT_FRAME_BYTES } else { MAX_FRAME_BYTES }
}

pub(crate) fn body_length(prefix: [u8; 4], most: usize) -> io::Result<usize> {
    let length = u32::from_le_bytes(prefix) as usize;
    if length > most {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "the frame is too long"));
    }
    Ok(length)
}
