//! What each register may hold, by the promises alone. Nothing here knows of tags, epochs or disks.

use std::collections::BTreeMap;

/// A shard and a key.
pub type Place = (usize, &'static str);

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Held {
    pub version: u64,
    pub value: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Register {
    /// By the last write that was acknowledged or read.
    pub sure: Held,
    /// The writes that ended as `UNCERTAIN`, and may yet take effect.
    pub uncertain: Vec<Held>,
    /// Two histories have disagreed about it, and it has not been written since.
    pub may_be_lost: bool,
    /// Each acknowledged another value for one version, so neither value is right.
    pub must_be_lost: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Change {
    Acknowledged(Place, Held),
    Uncertain(Place, Held),
    /// By a reset or an erasure.
    PutBack(Place, Held),
}

#[derive(Clone, Debug, Default)]
pub struct Model(pub BTreeMap<Place, Register>);

impl Register {
    /// `None` stands for `LOST`.
    pub fn allows(&self, found: Option<&Held>) -> bool {
        found.map_or(self.may_be_lost, |it| {
            (self.sure == *it && !self.must_be_lost) || self.uncertain.contains(it)
        })
    }

    pub fn highest_version(&self) -> u64 {
        self.uncertain.iter().map(|it| it.version).fold(self.sure.version, u64::max)
    }

    /// A client has been told of this, so nothing older may be read again.
    pub fn note_read(&mut self, held: Held) {
        self.uncertain.retain(|it| *it != held && (it.version > held.version || it.version == 0));
        (self.sure, self.may_be_lost, self.must_be_lost) = (held, false, false);
    }

    /// After a mistake, a client may have been allowed a version that the right history had passed.
    fn acknowledge(&mut self, held: Held) {
        if held.version > self.sure.version || held.version == 0 {
            self.uncertain.retain(|it| it.version > held.version);
            (self.sure, self.may_be_lost, self.must_be_lost) = (held, false, false);
        } else if held.version == self.sure.version && held != self.sure {
            self.must_be_lost = true;
        }
    }
}

impl Model {
    pub fn apply(&mut self, change: &Change) {
        match change.clone() {
            Change::Acknowledged(place, held) => self.at(place).acknowledge(held),
            Change::Uncertain(place, held) => {
                let register = self.at(place);
                if held.version > register.sure.version || held.version == 0 {
                    register.uncertain.push(held);
                }
            }
            Change::PutBack(place, sure) => {
                *self.at(place) = Register { sure, ..Register::default() }
            }
        }
    }

    /// What a redo must give. Each register has what it would have had without the mistake. It may be `LOST`
    /// instead, but only if the `right` history and the `mistaken` one may differ about it.
    pub fn after_redo(right: &Model, mistaken: &Model, since: &[Change]) -> Model {
        let mut model = right.clone();
        since.iter().for_each(|change| model.apply(change));
        for (place, register) in &mut model.0 {
            let (one, other) = (&right.0[place], &mistaken.0[place]);
            let is_plain = |it: &Register| it.uncertain.is_empty() && !it.may_be_lost;
            register.may_be_lost = !(is_plain(one) && is_plain(other) && one.sure == other.sure);
        }
        model
    }

    pub fn at(&mut self, place: Place) -> &mut Register {
        self.0.entry(place).or_default()
    }
}
