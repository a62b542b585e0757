//! What a node sends.

use std::io::Result;

use pawl_core::{
    Authorship, CallId, CallReply, Failure, Followed, Kind, Listing, MAX_HASH_BYTES, MAX_KEY_BYTES,
    MAX_VALUE_BYTES, Offer, Outcome, Presence, Record, Size, Tag,
};

use super::{Frame, Reader, Writer};

/// No release gives this kind a meaning.
const UNKNOWN: u8 = 0;
const PONG: u8 = 1;
const UNSUPPORTED: u8 = 2;
const FAILED: u8 = 3;
const READ: u8 = 4;
const INSPECTED: u8 = 5;
const LISTED: u8 = 6;
const FOLLOWED: u8 = 7;
const WRITTEN: u8 = 8;
const CHANGED: u8 = 9;
const STALE: u8 = 10;
const EPOCH: u8 = 11;
const OFFER: u8 = 12;
const RESOLVED: u8 = 13;
const EPOCHS: u8 = 14;
const MOVED: u8 = 15;
const ADDRESSES: u8 = 16;
const ADVICE: u8 = 17;
const REVOKED: u8 = 18;
const HINT: u8 = 19;

/// Each one's code is its place.
const FAILURES: [Failure; 10] = [
    Failure::Uncertain,
    Failure::NoQuorum,
    Failure::Overloaded,
    Failure::Halted,
    Failure::Lost,
    Failure::OutOfMemory,
    Failure::Withdrawn,
    Failure::Forbidden,
    Failure::WrongType,
    Failure::HashTooLarge,
];
const PRESENCES: [Presence; 3] = [Presence::Unsure, Presence::Live, Presence::Deleted];

const NO_RECORD: u8 = 0;
const DELETED: u8 = 1;
const STRING: u8 = 2;
const HASH: u8 = 3;

impl Frame for (CallId, CallReply) {
    fn write(&self, out: &mut Writer) {
        out.u64(self.0);
        match &self.1 {
            CallReply::Unknown => out.u8(UNKNOWN),
            CallReply::Pong => out.u8(PONG),
            CallReply::Unsupported => out.u8(UNSUPPORTED),
            CallReply::Ran(outcome) => out.outcome(outcome),
            CallReply::Epochs(epochs) => {
                out.u8(EPOCHS).list(epochs, |out, &(shard, (period, age))| {
                    out.u16(shard).period(period).u64(age)
                })
            }
            CallReply::Moved(shard, route) => out.u8(MOVED).u16(*shard).route(route),
            CallReply::Addresses(addresses) => out.u8(ADDRESSES).addresses(addresses),
            CallReply::Advice(advice) => out.u8(ADVICE).advice(advice),
            CallReply::Revoked => out.u8(REVOKED),
            CallReply::Hint(shard, keys) => out.u8(HINT).u16(*shard).keys(keys),
        };
    }

    #[inline]
    fn read(input: &mut Reader) -> Result<(CallId, CallReply)> {
        let id = input.u64()?;
        let reply = match input.u8()? {
            PONG => CallReply::Pong,
            UNSUPPORTED => CallReply::Unsupported,
            EPOCHS => {
                CallReply::Epochs(input.list(|it| Ok((it.u16()?, (it.period()?, it.u64()?))))?)
            }
            MOVED => CallReply::Moved(input.u16()?, Box::new(input.route()?)),
            ADDRESSES => CallReply::Addresses(input.addresses()?),
            ADVICE => CallReply::Advice(input.advice()?),
            REVOKED => CallReply::Revoked,
            HINT => CallReply::Hint(input.u16()?, input.list(Reader::key)?),
            kind => input.outcome(kind)?.map_or(CallReply::Unknown, CallReply::Ran),
        };
        Ok((id, reply))
    }
}

impl Writer<'_> {
    fn outcome(&mut self, outcome: &Outcome) -> &mut Self {
        match outcome {
            Outcome::Failed(Failure::NoRoomInReach) => {
                self.u8(FAILED).code(&FAILURES, Failure::OutOfMemory)
            }
            Outcome::Failed(failure) => self.u8(FAILED).code(&FAILURES, *failure),
            // It would be read as a tombstone.
            Outcome::Read(Some(record)) | Outcome::Inspected { record: Some(record), .. }
                if record.is_bare() =>
            {
                self.outcome(&Outcome::Failed(Failure::Lost))
            }
            Outcome::Read(record) => self.u8(READ).register(record.as_ref()),
            Outcome::Inspected { record, user } => self
                .u8(INSPECTED)
                .optional(user.as_ref().map(String::as_bytes), Writer::bytes)
                .register(record.as_ref()),
            Outcome::Listed(Listing { keys, size }) => self
                .u8(LISTED)
                .u64(size.registers)
                .u64(size.live)
                .list(keys, |out, (key, presence)| out.bytes(key).code(&PRESENCES, *presence)),
            Outcome::Followed(followed) => self
                .u8(FOLLOWED)
                .list(&followed.bookmarks, Writer::bookmark)
                .optional(followed.keys.as_deref(), Writer::keys),
            Outcome::Written { existed } => self.u8(WRITTEN).flag(*existed),
            Outcome::Changed { count, old } => {
                self.u8(CHANGED).u32(*count).optional(old.as_deref(), Writer::bytes)
            }
            Outcome::Stale { version } => self.u8(STALE).u64(*version),
            Outcome::Epoch(period) => self.u8(EPOCH).period(*period),
            Outcome::Offer(offer) => self
                .u8(OFFER)
                .offer(&offer.id)
                .period(offer.period)
                .u32(offer.count)
                .optional(offer.old.as_deref(), Writer::bytes)
                .list(&offer.attempts, Writer::attempt),
            Outcome::Resolved(attempt) => {
                self.u8(RESOLVED).optional(attempt.as_ref(), Writer::attempt)
            }
        }
    }

    #[inline]
    fn register(&mut self, record: Option<&Record>) -> &mut Self {
        let Some(record) = record else { return self.u8(NO_RECORD) };
        let (Tag { epoch, version, counter, writer }, value) = (record.tag(), record.value());
        let kind = match (value, record.kind()) {
            (None, _) => DELETED,
            (_, Kind::String) => STRING,
            (_, Kind::Hash) => HASH,
        };
        self.u8(kind)
            .u64(version)
            .u64(epoch)
            .u64(counter)
            .u128(writer)
            .u64(record.authorship().time);
        self.bytes(record.key()).bytes(value.unwrap_or_default())
    }
}

impl Reader<'_> {
    /// `None` if the kind is unknown.
    #[inline]
    fn outcome(&mut self, kind: u8) -> Result<Option<Outcome>> {
        Ok(Some(match kind {
            FAILED => Outcome::Failed(self.code(&FAILURES)?),
            READ => self.register(Outcome::Read)?,
            INSPECTED => {
                let user = self.optional(Reader::text)?;
                self.register(|record| Outcome::Inspected { record, user })?
            }
            LISTED => Outcome::Listed(Listing {
                size: Size { registers: self.u64()?, live: self.u64()? },
                keys: self.list(|it| Ok((it.key()?, it.code(&PRESENCES)?)))?,
            }),
            FOLLOWED => Outcome::Followed(Box::new(Followed {
                bookmarks: self.list(Reader::bookmark)?,
                keys: self.optional(|it| it.list(Reader::key))?,
            })),
            WRITTEN => Outcome::Written { existed: self.flag()? },
            CHANGED => Outcome::Changed { count: self.u32()?, old: self.optional(Reader::boxed)? },
            STALE => Outcome::Stale { version: self.u64()? },
            EPOCH => Outcome::Epoch(self.period()?),
            OFFER => Outcome::Offer(Box::new(Offer {
                id: self.offer()?,
                period: self.period()?,
                count: self.u32()?,
                old: self.optional(Reader::boxed)?,
                attempts: self.list(Reader::attempt)?,
            })),
            RESOLVED => Outcome::Resolved(self.optional(Reader::attempt)?),
            _ => return Ok(None),
        }))
    }

    /// A kind of value that is unknown is never shown as one that is known.
    #[inline]
    fn register(&mut self, found: impl FnOnce(Option<Record>) -> Outcome) -> Result<Outcome> {
        let kind = match self.u8()? {
            NO_RECORD => return Ok(found(None)),
            kind @ (DELETED | STRING | HASH) => kind,
            _ => return Ok(Outcome::Failed(Failure::WrongType)),
        };
        let tag = Tag {
            version: self.u64()?,
            epoch: self.u64()?,
            counter: self.u64()?,
            writer: self.u128()?,
        };
        let (authorship, key) =
            (Authorship { password: 0, time: self.u64()? }, self.at_most(MAX_KEY_BYTES)?);
        Ok(found(Some(if kind == HASH {
            Record::hash(key, tag, self.at_most(MAX_HASH_BYTES)?, authorship)
        } else {
            let value = self.at_most(MAX_VALUE_BYTES)?;
            Record::written(key, tag, (kind == STRING).then_some(value), authorship)
        })))
    }
}
