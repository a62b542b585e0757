//! Buffers for replies, which a worker lends to its clients.
//!
//! Nearly all connections are idle, and should hold no buffer. But a newly allocated one is seldom
//! in the processor's cache, and the one that was used last is.

const MOST_BUFFERS: usize = 256;
/// Room for a turn's replies to a deep pipeline. A buffer that has grown past this is freed.
const LARGEST_BYTES: usize = 256 << 10;
const TOTAL_BYTES: usize = 4 << 20;

#[derive(Default)]
pub(super) struct Buffers {
    spare: Vec<Vec<u8>>,
    spare_bytes: usize,
}

impl Buffers {
    /// Does nothing if the client has one already.
    pub fn lend(&mut self, output: &mut Vec<u8>) {
        if output.capacity() == 0 {
            *output = self.spare.pop().unwrap_or_default();
            self.spare_bytes -= output.capacity();
        }
    }

    /// `output` must be empty, or its bytes would go to another client.
    pub fn take_back(&mut self, output: &mut Vec<u8>) {
        let buffer = std::mem::take(output);
        assert!(buffer.is_empty());
        let room = LARGEST_BYTES.min(TOTAL_BYTES - self.spare_bytes);
        if (1..=room).contains(&buffer.capacity()) && self.spare.len() < MOST_BUFFERS {
            self.spare_bytes += buffer.capacity();
            self.spare.push(buffer);
        }
    }
}
