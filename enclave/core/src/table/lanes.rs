//! Keyed BLAKE3 of many short inputs at once.
//!
//! One compression is a single chain of dependent steps, and the `blake3` crate has no way to hash several
//! messages together. Here each step is taken for all the inputs, which the compiler turns into vector code.

use std::array::from_fn;

use blake3::{BLOCK_LEN, CHUNK_LEN, KEY_LEN};
use multiversion::multiversion;

pub(super) const LANES: usize = 16;

/// One word of each input's state.
type Words = [u32; LANES];

const IV: [u32; 4] = [0x6a09_e667, 0xbb67_ae85, 0x3c6e_f372, 0xa54f_f53a];
const PERMUTATION: [usize; 16] = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8];
const CHUNK_START: u32 = 1;
const CHUNK_END: u32 = 2;
const ROOT: u32 = 8;
const KEYED_HASH: u32 = 16;

/// The first block of each input's extended output. No input may be longer than one chunk.
pub(super) fn keyed_hashes(key: &[u8; KEY_LEN], inputs: [&[u8]; LANES]) -> [[u32; 16]; LANES] {
    assert!(inputs.iter().all(|it| it.len() <= CHUNK_LEN));
    let last_blocks = inputs.map(|it| it.len().saturating_sub(1) / BLOCK_LEN);
    let mut chain: [Words; 8] = from_fn(|at| [u32::from_le_bytes(key.as_chunks().0[at]); LANES]);
    let mut hashes = [[0; 16]; LANES];
    for block in 0..=last_blocks.into_iter().fold(0, usize::max) {
        let (mut message, mut lengths, mut flags) = ([[0; LANES]; 16], [0; LANES], [0; LANES]);
        for (lane, input) in inputs.iter().enumerate() {
            let rest = input.get(block * BLOCK_LEN..).unwrap_or_default();
            let (length, mut padded) = (rest.len().min(BLOCK_LEN), [0; BLOCK_LEN]);
            let bytes = rest.first_chunk().unwrap_or_else(|| {
                padded[..length].copy_from_slice(rest);
                &padded
            });
            for (words, word) in message.iter_mut().zip(bytes.as_chunks().0) {
                words[lane] = u32::from_le_bytes(*word);
            }
            lengths[lane] = length as u32;
            flags[lane] = KEYED_HASH
                | if block == 0 { CHUNK_START } else { 0 }
                | if block == last_blocks[lane] { CHUNK_END | ROOT } else { 0 };
        }
        let output = compress(&chain, &message, &lengths, &flags);
        for lane in (0..LANES).filter(|&lane| block == last_blocks[lane]) {
            hashes[lane] = from_fn(|at| output[at][lane]);
        }
        chain = from_fn(|at| output[at]);
    }
    hashes
}

/// Its loop is vectorized only if all that is inside has been inlined and unrolled.
#[multiversion(targets("x86_64+avx512f+avx512vl", "x86_64+avx2"))]
fn compress(
    chain: &[Words; 8],
    message: &[Words; 16],
    lengths: &Words,
    flags: &Words,
) -> [Words; 16] {
    let mut output = [[0; LANES]; 16];
    for lane in 0..LANES {
        let (mut state, mut words) = ([0; 16], [0; 16]);
        for at in 0..8 {
            (state[at], words[at], words[at + 8]) =
                (chain[at][lane], message[at][lane], message[at + 8][lane]);
        }
        state[8..12].copy_from_slice(&IV);
        (state[14], state[15]) = (lengths[lane], flags[lane]);
        round(&mut state, &mut words);
        round(&mut state, &mut words);
        round(&mut state, &mut words);
        round(&mut state, &mut words);
        round(&mut state, &mut words);
        round(&mut state, &mut words);
        round(&mut state, &mut words);
        for at in 0..8 {
            output[at][lane] = state[at] ^ state[at + 8];
            output[at + 8][lane] = state[at + 8] ^ chain[at][lane];
        }
    }
    output
}

#[inline(always)]
fn round(state: &mut [u32; 16], words: &mut [u32; 16]) {
    mix(state, [0, 4, 8, 12], words[0], words[1]);
    mix(state, [1, 5, 9, 13], words[2], words[3]);
    mix(state, [2, 6, 10, 14], words[4], words[5]);
    mix(state, [3, 7, 11, 15], words[6], words[7]);
    mix(state, [0, 5, 10, 15], words[8], words[9]);
    mix(state, [1, 6, 11, 12], words[10], words[11]);
    mix(state, [2, 7, 8, 13], words[12], words[13]);
    mix(state, [3, 4, 9, 14], words[14], words[15]);
    let old = *words;
    for (word, from) in words.iter_mut().zip(PERMUTATION) {
        *word = old[from];
    }
}

#[inline(always)]
fn mix(state: &mut [u32; 16], [a, b, c, d]: [usize; 4], first: u32, second: u32) {
    for (word, turns) in [(first, [16, 12]), (second, [8, 7])] {
        state[a] = state[a].wrapping_add(state[b]).wrapping_add(word);
        state[d] = (state[d] ^ state[a]).rotate_right(turns[0]);
        state[c] = state[c].wrapping_add(state[d]);
        state[b] = (state[b] ^ state[c]).rotate_right(turns[1]);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn inputs_of_every_length_hash_as_they_do_in_the_blake3_crate() {
        let (key, bytes): (_, [u8; 2 * CHUNK_LEN]) = (rand::random(), from_fn(|_| rand::random()));
        for first in 0..=CHUNK_LEN {
            let inputs = from_fn(|lane| &bytes[lane..][..(first + 37 * lane) % (CHUNK_LEN + 1)]);
            for (input, hash) in inputs.iter().zip(keyed_hashes(&key, inputs)) {
                let mut expected = [0; BLOCK_LEN];
                blake3::Hasher::new_keyed(&key).update(input).finalize_xof().fill(&mut expected);
                assert_eq!(hash.map(u32::to_le_bytes).as_flattened(), expected);
            }
        }
    }
}
