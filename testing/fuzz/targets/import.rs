//! A line of `pawl import`. What is read must be exported and read again unchanged.

#![no_main]
#![allow(dead_code)]

// `pawl` is a program and no library, so the parser is compiled in, with the modules that it uses.
#[path = "../../../tools/cli/src/registers/fields.rs"]
mod fields;
#[path = "../../../tools/cli/src/registers/line.rs"]
mod line;
#[path = "../../../tools/cli/src/registers/tally.rs"]
mod tally;
#[path = "../../../tools/cli/src/registers/target.rs"]
mod target;
#[path = "../../../tools/cli/src/registers/window.rs"]
mod window;

use line::Line;
use pawl_fuzz::seed;

const LINES: [&str; 5] = [
    r#"{"key": "a", "fields": {"b": "1", "a": "\u0000"}}"#,
    r#"{"export": {"format": 2}, "end": {"registers": 0, "checksum": "0000000000000000"}}"#,
    r#"{"key": "a", "version": 7, "value": "\u00e9\n"}"#,
    r#"{"key_base64": "AA==", "value_base64": "//4="}"#,
    r#"{"key": "", "deleted": true}"#,
];

libfuzzer_sys::fuzz_target!(init: seed!(LINES), |text: &[u8]| {
    if let Ok(line) = Line::parse(text) && line != Line::default() {
        let json = line.to_json();
        assert_eq!(json.find('\n'), Some(json.len() - 1));
        assert_eq!(Line::parse(json.as_bytes()).unwrap(), line);
    }
});
