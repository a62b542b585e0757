//! What the fuzz targets share.

pub mod samples;
pub mod segment;
pub mod session;

use std::fs;
use std::path::Path;

use borsh::BorshSerialize;
use pawl_core::{Key, Record};

/// Puts genuine inputs in the target's corpus, so that the search starts past the length checks.
#[macro_export]
macro_rules! seed {
    ($inputs:expr) => {
        $crate::write_seeds(env!("CARGO_BIN_NAME"), $inputs)
    };
}

pub fn write_seeds(target: &str, inputs: impl IntoIterator<Item = impl AsRef<[u8]>>) {
    let corpus = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(target);
    fs::create_dir_all(&corpus).unwrap();
    for (number, input) in inputs.into_iter().enumerate() {
        fs::write(corpus.join(format!("seed-{number}")), input).unwrap();
    }
}

pub fn bytes(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).unwrap()
}

/// What a host does to a file: its kind, its place, its length and its new bytes.
pub type Edit = (u8, u16, u16, Vec<u8>);

pub fn edited(genuine: &[u8], edits: Vec<Edit>) -> Vec<u8> {
    let mut file = genuine.to_vec();
    for (kind, at, length, bytes) in edits.into_iter().take(8) {
        let start = usize::from(at) % (file.len() + 1);
        let end = file.len().min(start + usize::from(length));
        match kind % 4 {
            0 => drop(file.splice(start..end, bytes)),
            1 => file[start..].iter_mut().zip(bytes).for_each(|(old, new)| *old = new),
            2 => file.extend(file[start..end].repeat(usize::from(kind / 16))),
            _ => file.truncate(start),
        }
    }
    file
}

/// A record keeps the bytes that it came in, so a bad length shows only when it is used.
pub fn take_apart(record: &Record) {
    let key = Key::new(record.key());
    if !record.is_bare() {
        pawl_core::Contents::of(Some(record)).to_record(&key, record.tag(), record.authorship());
    }
}

/// One frame of the library's protocol.
pub fn frame(body: &impl pawl_resp::Frame) -> Vec<u8> {
    let mut bytes = Vec::new();
    pawl_resp::encode_frame(&mut bytes, body);
    bytes
}

pub fn take_frame<T: pawl_resp::Frame>(input: &mut &[u8]) -> Option<T> {
    let (body, length) = pawl_resp::decode_frame(input, usize::MAX).ok()??;
    *input = &input[length..];
    Some(body)
}
