//! Makes a notary look like one of release 0.2, which a cluster has while it is being upgraded.
//!
//! Such a notary forgets the value of a settled record, and keeps the bare tag. The protocol has no
//! switch for that, so the values are taken out of all that the notary says. This one forgets each
//! value as soon as it is settled, however few disks have it, which is the worst that release can do.

use pawl_core::{
    Answer, Content, Digest, Key, Message, Page, Pull, Record, Replica, Report, Request, RoundId,
    Source, Summary, Tag,
};

use crate::disk::Disk;

/// A real notary of that release forgets a value when a settle says that it may, so none must say so.
pub fn assert_frees_no_value(message: &Message) {
    let frees = matches!(message, Message::Settle { on_enough_disks: true, .. });
    assert!(!frees, "a settle lets a notary of release 0.2 forget its value");
}

#[derive(Clone, Default, Hash)]
pub struct OldNotary {
    /// The digest of what it held when it was last looked at, how many values, and whether it served.
    seen: (Digest, u64, bool),
    held: Vec<Summary>,
    forgotten: Vec<(Key, Tag)>,
}

impl OldNotary {
    /// Call this after anything that may have changed the notary.
    pub fn look_at(&mut self, notary: &mut Replica, disk: &Disk) {
        let Report { shard, digest, kept_values, .. } = notary.report(disk);
        let seen = (digest, kept_values, notary.is_serving());
        if std::mem::replace(&mut self.seen, seen) == seen {
            return;
        }
        let mut ask = |pull| {
            let pull =
                Message::Pull { round: RoundId::default(), shard, source: Source::Any, pull };
            match notary.receive(0, pull, disk).map(|response| response.message) {
                Some(Message::Page { page: Some(page), .. }) => page,
                _ => unreachable!("a notary never loads"),
            }
        };
        let Page::Fingerprints(digests) = ask(Pull::Fingerprints) else { unreachable!() };
        let (mut buckets, mut after) = (Vec::from_iter(0..digests.len() as u16), None);
        self.held.clear();
        while !buckets.is_empty() {
            let page = ask(Pull::Index { buckets: buckets.clone(), after, pages: 1 });
            let Page::Index { summaries, finished, after: last } = page else { unreachable!() };
            self.held.extend(summaries);
            buckets.drain(..usize::from(finished));
            after = last;
        }
        if notary.is_serving() {
            let settled = self.held.iter().filter(|summary| summary.content == Content::Value);
            self.forgotten = settled.map(|it| (it.key.clone(), it.settled)).collect();
        }
    }

    pub fn report(&self, report: Report) -> Report {
        let keeps = |it: &&Summary| {
            let has_value = it.content == Content::Value;
            it.newest > it.settled || (has_value && !self.has_forgotten(&it.key, it.settled))
        };
        Report {
            lost: 0,
            written_epoch: 0,
            era: 0,
            kept_values: self.held.iter().filter(keeps).count() as u64,
            ..report
        }
    }

    /// Takes the forgotten values out of its `reply` to `asked`.
    pub fn censor(&self, asked: &Message, reply: &mut Message) {
        let is_forgotten = |record: &Record| self.has_forgotten(record.key(), record.tag());
        let make_bare = |record: &mut Record| {
            if is_forgotten(record) {
                *record = Record::without_value(record.key(), record.tag(), Content::Value);
            }
        };
        match reply {
            Message::Reply { reply: Ok((_, Answer::Newest { blocker, .. })), .. } => {
                blocker.iter_mut().for_each(make_bare)
            }
            Message::Reply {
                reply: Ok((_, Answer::Read(reading) | Answer::AtRest(reading, _))),
                ..
            } => {
                reading.settled.take_if(|record| is_forgotten(record));
                if let Message::Request {
                    request: Request::Read { key, .. } | Request::Compare { key, .. },
                    ..
                } = asked
                {
                    let is_bare =
                        |it: &Summary| it.key == *key && self.has_forgotten(key, it.newest);
                    reading.lacks_value |= self.held.iter().any(is_bare);
                }
            }
            Message::Page { page: Some(Page::Index { summaries, .. }), .. } => {
                let forgotten =
                    summaries.iter_mut().filter(|it| self.has_forgotten(&it.key, it.settled));
                forgotten.for_each(|summary| summary.content = Content::Bare);
            }
            Message::Page { page: Some(Page::Records(records)), .. } => {
                records.iter_mut().for_each(|(record, _)| make_bare(record))
            }
            Message::Page { page: Some(Page::Found { records, .. }), .. } => {
                records.retain(|record| !is_forgotten(record))
            }
            _ => {}
        }
    }

    fn has_forgotten(&self, key: &[u8], tag: Tag) -> bool {
        self.forgotten.iter().any(|it| (&*it.0, it.1) == (key, tag))
    }
}
