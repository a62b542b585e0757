//! The prefixes that `pawl erase` is given, as arguments and in a file.
//!
//! A file comes from a query, a spreadsheet or a transfer that may have been cut. A line that is not plainly one
//! whole prefix would erase too much or nothing, so it is refused. An argument is taken as it is.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::io::Read;
use std::path::Path;
use std::{fs, io};

use anyhow::{Context, bail, ensure};
use pawl_core::MAX_KEY_BYTES;

use crate::lost::escape;

/// A heading or a cut line seldom ends in one of these. A dot, a dash or an underscore is often part of a name.
const SEPARATORS: [char; 4] = [':', '/', '|', '}'];
const REMEDY: &str = "If this is the prefix that you mean, give it as an argument";

pub(super) fn read(
    arguments: &[OsString],
    file: Option<&Path>,
) -> anyhow::Result<BTreeSet<Vec<u8>>> {
    let given = arguments.iter().map(|it| check(it.as_encoded_bytes()).map(Vec::from));
    let mut prefixes = given.collect::<anyhow::Result<BTreeSet<_>>>()?;
    if let Some(path) = file {
        let lines = read_file(path).map_err(anyhow::Error::from).and_then(|it| parse_lines(&it));
        let refusal = || format!("nothing was erased: cannot use {}", path.display());
        prefixes.extend(lines.with_context(refusal)?);
    }
    Ok(prefixes)
}

fn read_file(path: &Path) -> io::Result<Vec<u8>> {
    if path != Path::new("-") {
        return fs::read(path);
    }
    let mut bytes = Vec::new();
    io::stdin().read_to_end(&mut bytes).map(|_| bytes)
}

fn parse_lines(bytes: &[u8]) -> anyhow::Result<Vec<Vec<u8>>> {
    let text = str::from_utf8(bytes).ok().filter(|text| !text.contains('\0'));
    let text = text.context("it is not UTF-8 text")?;
    let lines = text.lines().flat_map(|line| line.split('\r'));
    // Each of several joined files may have a byte order mark.
    let lines = (1u64..).zip(lines.map(|line| line.trim_start_matches('\u{feff}')));
    let mut prefixes = Vec::new();
    for (number, line) in lines.filter(|(_, line)| !line.trim().is_empty()) {
        let prefix = check(line.as_bytes()).with_context(|| format!("line {number}"))?;
        if let Some(doubt) = doubt(line) {
            bail!(
                "line {number}, `{}`, {doubt}. Each line needs one whole prefix and nothing else. {REMEDY}",
                escape(prefix)
            );
        }
        prefixes.push((prefix, number));
    }
    let &(last, number) = prefixes.last().context("the file has no prefix")?;
    // A cut can fall just after a separator, and leave `m:` of `m:{42}:`.
    ensure!(
        !bytes.ends_with(last),
        "line {number}, `{}`, has no line end, so the file may have been cut short. If it is whole, end that line",
        escape(last)
    );
    // Another program may have ended such a line since.
    prefixes.sort_unstable();
    for ((wide, number), (narrow, other)) in prefixes.iter().zip(&prefixes[1..]) {
        ensure!(
            wide == narrow || !narrow.starts_with(wide),
            "line {number}, `{}`, is only the start of line {other}, and may have been cut short. {REMEDY}",
            escape(wide)
        );
    }
    Ok(prefixes.into_iter().map(|(prefix, _)| prefix.into()).collect())
}

fn doubt(line: &str) -> Option<&'static str> {
    let is_comment = line.contains('#') || ["//", "--"].iter().any(|it| line.starts_with(it));
    let doubts = [
        (line.contains('\t'), "has a tab"),
        (line.contains(','), "has a comma"),
        (line.contains(';'), "has a semicolon"),
        (is_comment, "has a comment"),
        (line.contains(char::is_whitespace), "has a space"),
        (line.starts_with(['"', '\'']), "is in quotes"),
        (line.rfind('{') > line.rfind('}'), "has an unclosed brace"),
        (line.contains("{}"), "has nothing between its braces"),
        (!line.ends_with(SEPARATORS), "does not end in a separator (: / | or })"),
    ];
    doubts.into_iter().find_map(|(is_raised, doubt)| is_raised.then_some(doubt))
}

fn check(prefix: &[u8]) -> anyhow::Result<&[u8]> {
    ensure!(!prefix.is_empty(), "an empty prefix would erase every register");
    ensure!(prefix.len() <= MAX_KEY_BYTES, "a prefix has at most {MAX_KEY_BYTES} bytes");
    ensure!(!prefix.ends_with(b"*"), "a prefix takes no wildcard: leave out the *");
    Ok(prefix)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_as_people_save_it_gives_the_same_prefixes() {
        for text in
            ["a:\nb/{c}\n", "\u{feff}a:\r\n\r\n\u{feff}b/{c}\r\n", "a:\rb/{c}\r", "a:\n \nb/{c}\n"]
        {
            assert_eq!(parse_lines(text.as_bytes()).unwrap(), [&b"a:"[..], b"b/{c}"]);
        }
    }

    #[test]
    fn a_line_that_is_not_one_whole_prefix_is_named() {
        for (text, fault) in [
            (&b"merchant\nm:{1}:\n"[..], "line 1, `merchant`, does not end in a separator"),
            (b"m:acme:\nm:acme-", "line 2, `m:acme-`, does not end in a separator"),
            (b"m:{1}:\nm:{9", "line 2, `m:{9`, has an unclosed brace"),
            (b"m:eu:{1}:\nm:us:", "line 2, `m:us:`, has no line end"),
            (b"m:", "line 1, `m:`, has no line end"),
            (b"m:{1}:\nm:\n", "line 2, `m:`, is only the start of line 1"),
            (b"m:{eu:", "has an unclosed brace"),
            (b"m:{}:", "has nothing between its braces"),
            (b"m:{1}:\tAcme:", "has a tab"),
            (b"m:{1}:,m:{2}:", "has a comma"),
            (b"m:{1}:;m:{2}:", "has a semicolon"),
            (b"m:{1}: # see:", "has a comment"),
            (b"//May:", "has a comment"),
            (b"m:{1}: m:{2}:", "has a space"),
            (b"a:\nb: \n", "line 2, `b: `, has a space"),
            (b"\"a:\"", "is in quotes"),
            (b"a:*", "line 1: a prefix takes no wildcard"),
            (b"\xff\xfea\0", "it is not UTF-8 text"),
            (b"\r\n", "the file has no prefix"),
        ] {
            let message = format!("{:#}", parse_lines(text).unwrap_err());
            assert!(message.contains(fault), "{message}");
        }
    }
}
