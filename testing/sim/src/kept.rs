//! A simulated node's kept disks. They are part of its [`Image`], as the links are of a state folder.

use std::collections::BTreeMap;

use pawl_core::{Entry, Epoch, Keeping, Kept, Key, ShardId};

use crate::Image;

/// In an image, a removal in this shard names a kept disk. Its entries follow, in the shard [`ENTRY`].
const NAME: ShardId = ShardId::MAX;
const ENTRY: ShardId = NAME - 1;

#[derive(Clone, Default, Hash)]
pub struct KeptDisks(BTreeMap<(ShardId, Epoch), (bool, Vec<Entry>)>);

/// The `image` of a node that has also kept this `disk` of shard 0.
pub fn with_kept(mut image: Image, kept: Kept, disk: &Image) -> Image {
    let mut disks = KeptDisks::take_from(&mut image);
    disks.keep(0, kept, disk);
    image.extend(disks.image());
    image
}

impl KeptDisks {
    pub fn take_from(image: &mut Image) -> KeptDisks {
        let (mut disks, mut last) = (KeptDisks::default(), None);
        for entry in image.extract_if(.., |it| it.0 >= ENTRY) {
            match entry {
                (NAME, Entry::Replace(name, _)) => {
                    let number =
                        |at: usize| u64::from_le_bytes(name[8 * at..][..8].try_into().unwrap());
                    let of = *last.insert((number(0) as ShardId, number(1)));
                    disks.0.insert(of, (number(2) == 1, Vec::new()));
                }
                (_, entry) => last
                    .and_then(|it| disks.0.get_mut(&it))
                    .into_iter()
                    .for_each(|it| it.1.push(entry.clone())),
            }
        }
        disks
    }

    pub fn image(&self) -> Image {
        let mut image = Image::new();
        for (&(shard, salvage), (is_unread, entries)) in &self.0 {
            let name = [shard.into(), salvage, (*is_unread).into()].map(u64::to_le_bytes);
            image.push((NAME, Entry::Replace(Key::new(name.as_flattened()), None)));
            image.extend(entries.iter().map(|it| (ENTRY, it.clone())));
        }
        image
    }

    pub fn keep(&mut self, shard: ShardId, kept: Kept, disk: &Image) {
        let entries = disk.iter().filter(|it| it.0 == shard).map(|it| it.1.clone());
        self.0.entry((shard, kept.salvage)).or_insert_with(|| (kept.is_unread, entries.collect()));
    }

    pub fn of(&self, shard: ShardId) -> Vec<Kept> {
        let disks = self.0.range((shard, 0)..=(shard, Epoch::MAX));
        disks.map(|(name, disk)| Kept { salvage: name.1, is_unread: disk.0 }).collect()
    }

    pub fn entries(&self, shard: ShardId, salvage: Epoch) -> &[Entry] {
        &self.0[&(shard, salvage)].1
    }

    pub fn review(&mut self, shard: ShardId, keeping: Keeping) {
        self.0.retain(|&(of, salvage), (is_unread, _)| {
            let kept = Kept { salvage, is_unread: *is_unread };
            *is_unread &= of != shard || salvage >= keeping.salvage;
            of != shard || !keeping.discards(kept)
        });
    }
}
