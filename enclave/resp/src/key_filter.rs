//! A set of keys in fixed room: a Bloom filter, which takes its two bits from the halves of a key's hash.

const BYTES: usize = 64 << 10;

pub struct KeyFilter(Box<[u8]>);

impl KeyFilter {
    pub fn new() -> KeyFilter {
        KeyFilter(vec![0; BYTES].into())
    }

    pub fn insert(&mut self, key_hash: u64) {
        bits(key_hash).into_iter().for_each(|(byte, mask)| self.0[byte] |= mask);
    }

    pub fn may_contain(&self, key_hash: u64) -> bool {
        bits(key_hash).into_iter().all(|(byte, mask)| self.0[byte] & mask != 0)
    }
}

fn bits(key_hash: u64) -> [(usize, u8); 2] {
    [key_hash, key_hash >> 32].map(|half| ((half / 8) as usize % BYTES, 1 << (half % 8)))
}
