//! What a register's complete records have held. A record that was merely sent backs no answer.

use std::collections::BTreeMap;

use pawl_core::{Content, Presence, Tag};

pub(super) struct Contents {
    /// By the tag without its epoch, which a lift changes.
    sent: BTreeMap<Tag, Content>,
    /// The highest complete tags of a value, of any tombstone, and of a plain one.
    live: Tag,
    deleted: Tag,
    pub forgettable: Tag,
}

impl Contents {
    pub fn on_sent(&mut self, tag: Tag, content: Content) {
        self.sent.entry(Tag { epoch: 0, ..tag }).or_insert(content);
    }

    pub fn on_complete(&mut self, tag: Tag) {
        match self.sent.get(&Tag { epoch: 0, ..tag }) {
            Some(Content::Value) => self.live = self.live.max(tag),
            Some(Content::Tombstone) => {
                self.deleted = self.deleted.max(tag);
                if tag.version == 0 {
                    self.forgettable = self.forgettable.max(tag);
                }
            }
            Some(Content::Bare) | None => {}
        }
    }

    /// Whether a listing may say this, or leave the key out. `floor` was complete when the listing began.
    pub fn backs(&self, listed: Option<Presence>, floor: Tag) -> bool {
        match listed {
            None => self.forgettable >= floor,
            Some(Presence::Deleted) => self.deleted >= floor,
            Some(Presence::Live) => self.live >= floor && self.live != Tag::NONE,
            Some(Presence::Unsure) => true,
        }
    }
}

impl Default for Contents {
    fn default() -> Contents {
        Contents {
            sent: BTreeMap::new(),
            live: Tag::NONE,
            deleted: Tag::NONE,
            forgettable: Tag::NONE,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_may_be_left_out_only_once_its_tombstone_is_complete() {
        let [value, tombstone] = [1, 2].map(|counter| Tag { epoch: 1, counter, ..Tag::NONE });
        let mut contents = Contents::default();
        contents.on_sent(value, Content::Value);
        contents.on_complete(value);
        contents.on_sent(tombstone, Content::Tombstone);
        assert!(!contents.backs(None, value) && !contents.backs(Some(Presence::Deleted), value));
        contents.on_complete(tombstone);
        assert!(contents.backs(None, value) && !contents.backs(Some(Presence::Live), tombstone));
    }
}
