//! What a replica has given its disk. Every change goes through here, so that each bears a stamp.

use std::hash::{Hash, Hasher};

use siphasher::sip::SipHasher13;

use crate::{
    DiskProgress, DiskStamp, Entry, Epoch, Key, Log, Position, ProcessNumber, Record, Settings,
    ShardId, Tag,
};

#[derive(Clone, Copy, Hash)]
pub(super) struct Logged {
    /// All that has been appended is on the disk once the log is durable up to here.
    pub position: Position,
    pub stamp: DiskStamp,
    /// The disk names the stamp's epoch and process once the log is durable up to here.
    pub named_at: Position,
    /// The stamp names this process, so its position is one of this log.
    is_named: bool,
    /// The same for a stamp under the present digest key. `None` until one has been appended.
    restamped_at: Option<Position>,
    secret: [u8; 16],
}

impl Logged {
    /// For a shard without records.
    pub fn new(settings: &Settings) -> Logged {
        Logged::under(&settings.digest_key)
    }

    pub fn under(digest_key: &[u8; 32]) -> Logged {
        let secret = *blake3::derive_key("pawl stamp", digest_key).first_chunk().expect("32 bytes");
        Logged {
            position: 0,
            stamp: DiskStamp::default(),
            named_at: 0,
            is_named: false,
            restamped_at: Some(0),
            secret,
        }
    }

    /// Takes the key and the digest of `recounted`, which has noted the same records.
    pub fn rekey(&mut self, recounted: Logged) {
        let digest = recounted.stamp.digest;
        (self.secret, self.stamp.digest, self.restamped_at) = (recounted.secret, digest, None);
    }

    /// Follows a change of key. Only a serving replica does this: the disk of any other may yet get back
    /// files that it lacks, and would then not match a stamp that was made without them.
    pub fn restamp(&mut self, shard: ShardId, log: &dyn Log) {
        self.restamped_at.get_or_insert_with(|| log.append(shard, Entry::Stamp(self.stamp)));
    }

    pub fn is_restamped(&self, log: &dyn Log) -> bool {
        self.restamped_at.is_some_and(|position| position <= log.durable())
    }

    /// `held` is the highest tag that the register had until now, or [`Tag::NONE`].
    pub fn keep(&mut self, record: &Record, held: Tag, shard: ShardId, log: &dyn Log) {
        self.note(record.key(), held, record.tag());
        self.append(Entry::Keep(record.clone()), shard, log);
    }

    pub fn replace(&mut self, held: &Record, by: Option<Record>, shard: ShardId, log: &dyn Log) {
        self.note(held.key(), held.tag(), Tag::of(by.as_ref()));
        self.append(Entry::Replace(Key::new(held.key()), by), shard, log);
    }

    /// A gathering ends only once this is flushed. So the disks of a write quorum name an epoch's ballot
    /// before anything is read in it, even those that its vouch never reaches.
    pub fn on_gathered(&mut self, ballot: Epoch, shard: ShardId, log: &dyn Log) {
        self.stamp.gathered = ballot;
        self.position = log.append(shard, Entry::Stamp(self.stamp));
    }

    /// The operator says that this ballot was vouched for.
    pub fn on_opened(&mut self, epoch: Epoch) {
        if self.stamp.gathered == epoch && epoch != 0 {
            (self.stamp.epoch, self.stamp.gathered) = (epoch, 0);
        }
    }

    /// No read waits for this stamp, so that a replica with a full disk can still serve them.
    pub fn serve_in(
        &mut self,
        epoch: Epoch,
        process: Option<ProcessNumber>,
        shard: ShardId,
        log: &dyn Log,
    ) {
        let before = self.stamp;
        (self.stamp.epoch, self.stamp.gathered) = (epoch, 0);
        if let Some(process) = process
            && !std::mem::replace(&mut self.is_named, true)
        {
            self.stamp.progress = DiskProgress { process: process.rank(), position: self.position };
        }
        if self.stamp != before || log.is_behind(shard) {
            let position = log.append(shard, Entry::Stamp(self.stamp));
            let is_new = before.epoch != epoch || before.progress != self.stamp.progress;
            if is_new && before.gathered != epoch {
                self.named_at = position;
            }
        }
        self.restamp(shard, log);
    }

    pub fn set_horizon(&mut self, horizon: Tag, shard: ShardId, log: &dyn Log) {
        let stamp = DiskStamp { horizon, ..self.stamp };
        if std::mem::replace(&mut self.stamp, stamp) != stamp {
            self.position = log.append(shard, Entry::Stamp(stamp));
        }
    }

    pub fn append(&mut self, entry: Entry, shard: ShardId, log: &dyn Log) {
        if self.is_named {
            self.stamp.progress.position = self.position + 1;
        }
        self.position = log.append_stamped(shard, entry, self.stamp);
    }

    /// Counts a change of a register's highest tag in the stamp, and appends nothing.
    pub fn note(&mut self, key: &[u8], from: Tag, to: Tag) {
        self.stamp.digest ^= self.hash_of(key, from) ^ self.hash_of(key, to);
    }

    /// A stored format.
    fn hash_of(&self, key: &[u8], tag: Tag) -> u64 {
        if tag == Tag::NONE {
            return 0;
        }
        let mut hasher = SipHasher13::new_with_key(&self.secret);
        let Tag { epoch, version, counter, writer } = tag;
        let words = [epoch, version, counter, writer as u64, (writer >> 64) as u64];
        hasher.write(words.map(u64::to_le_bytes).as_flattened());
        hasher.write(key);
        hasher.finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_digest_is_that_of_format_5() {
        let mut logged = Logged::new(&Settings::new(Vec::new(), [1; 32]));
        logged.note(b"key", Tag::NONE, Tag { epoch: 1, version: 2, counter: 3, writer: 4 });
        let input = [[1, 2, 3, 4, 0].map(u64::to_le_bytes).as_flattened(), b"key"].concat();
        let secret = blake3::derive_key("pawl stamp", &[1; 32]);
        let expected = SipHasher13::new_with_key(secret.first_chunk().unwrap()).hash(&input);
        assert_eq!(logged.stamp.digest, expected);
    }
}
