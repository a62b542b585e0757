//! Buffers for replies, which a worker lends to its clients.
//!
//! Nearly all connections are idle, and should hold no buffer. But a newly allocated one is seldom
//! in the processor's cache, and the one that was used last is.

const MOST_BUFFERS: usize = 256;
/// Room for a merchant's registers. A buffer that has grown past this is freed.
const LARGEST_BYTES: usize = 16 << 10;

#[derive(Default)]
pub(super) struct Buffers(Vec<Vec<u8>>);

impl Buffers {
    /// Does nothing if the client has one already.
    pub fn lend(&mut self, output: &mut Vec<u8>) {
        if output.capacity() == 0 {
            *output = self.0.pop().unwrap_or_default();
        }
    }

    /// `output` must be empty, or its bytes would go to another client.
    pub fn take_back(&mut self, output: &mut Vec<u8>) {
        let buffer = std::mem::take(output);
        assert!(buffer.is_empty());
        if (1..=LARGEST_BYTES).contains(&buffer.capacity()) && self.0.len() < MOST_BUFFERS {
            self.0.push(buffer);
        }
    }
}
