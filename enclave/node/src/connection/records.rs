//! Where TLS records end in a connection's input. The TLS library does not say whether it holds part of one.

const HEADER_BYTES: usize = 5;

#[derive(Clone, Copy, Default)]
pub(crate) struct Records {
    /// How much of the present record has come.
    seen: u32,
    /// Of its body, from the last two bytes of its header.
    length: u16,
}

impl Records {
    /// Must be given every byte of the connection, in order.
    pub fn follow(&mut self, mut bytes: &[u8]) {
        while let Some(&first) = bytes.first() {
            let mut taken = 1;
            if self.partial_bytes() < HEADER_BYTES {
                self.length = self.length << 8 | u16::from(first);
            } else {
                taken = bytes.len().min(self.whole_bytes() - self.partial_bytes());
            }
            (self.seen, bytes) = (self.seen + taken as u32, &bytes[taken..]);
            if self.partial_bytes() == self.whole_bytes() {
                self.seen = 0;
            }
        }
    }

    pub fn partial_bytes(&self) -> usize {
        self.seen as usize
    }

    fn whole_bytes(&self) -> usize {
        HEADER_BYTES + usize::from(self.length)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_ends_of_records_are_found_however_the_input_is_cut() {
        let input =
            [&[23, 3, 3, 1, 2][..], &[9; 258], &[23, 3, 3, 0, 0], &[23, 3, 3, 0, 9, 1]].concat();
        for size in 1..=input.len() {
            let mut records = Records::default();
            input.chunks(size).for_each(|piece| records.follow(piece));
            assert_eq!(records.partial_bytes(), 6);
        }
    }
}
