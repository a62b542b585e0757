//! The file that `--hosts` names, with a line `HOST [RACK] [notary]` for each node.
//!
//! Nearly any two words make such a line, so a slip shows only beside the other lines.

use std::collections::HashMap;
use std::net::IpAddr;

use pawl_trust::Error;

use super::hosts::parse_host;
use super::racks::{Placed, check_racks, is_loopback};

const NOTARY: &str = "notary";
/// What people call the first column.
const HEADINGS: [&str; 9] =
    ["address", "fqdn", "host", "hostname", "ip", "machine", "name", "node", "server"];

pub struct Line<'a> {
    number: usize,
    pub host: String,
    pub rack: Option<&'a str>,
    pub notary_only: bool,
}

/// Blank lines, and whatever follows a `#`, are skipped.
pub fn parse(text: &str) -> Result<Vec<Line<'_>>, Error> {
    let mut lines = Vec::new();
    for (number, line) in (1..).zip(text.lines().flat_map(|it| it.split('\r'))) {
        let refusal = |why| Error::Request(format!("line {number} is {line:?}: {why}"));
        lines.extend(parse_line(number, line).map_err(refusal)?);
    }
    if lines.is_empty() {
        return Err(Error::Request("it names no host".into()));
    }
    check_columns(&lines)?;
    let placed = lines.iter().filter_map(|Line { number, host, rack, .. }| {
        Some(Placed { source: format!("line {number}"), host, rack: (*rack)? })
    });
    check_racks(&[], &Vec::from_iter(placed))?;
    let first = |has_rack| lines.iter().find(|it| it.rack.is_some() == has_rack);
    if let (Some(without), Some(with)) = (first(false), first(true)) {
        return Err(Error::Request(format!(
            "line {} names no rack, and line {} names one: name the rack of every host, or of none",
            without.number, with.number
        )));
    }
    Ok(lines)
}

fn parse_line(number: usize, line: &str) -> Result<Option<Line<'_>>, String> {
    let mut words = Vec::from_iter(line.split_whitespace().take_while(|it| !it.starts_with('#')));
    if words.iter().any(|word| word.contains('#')) {
        return Err("a name cannot have a # in it, and a comment needs a space before it".into());
    }
    if words.iter().any(|word| word.contains([',', ';', '"', '\''])) {
        return Err("part the words with spaces, and use no commas, semicolons or quotes".into());
    }
    let notary_only =
        words.len() > 1 && words.pop_if(|word| word.eq_ignore_ascii_case(NOTARY)).is_some();
    let (host, rack) = match words[..] {
        [] => return Ok(None),
        [host] => (host, None),
        [host, rack] => (host, Some(rack)),
        _ => return Err(format!("it must be HOST [RACK] [{NOTARY}], with no space in a name")),
    };
    let host = parse_host(host).map_err(|error| error.to_string())?;
    Ok(Some(Line { number, host, rack, notary_only }))
}

/// Finds a line whose first word is not a host, or whose second is not a rack.
fn check_columns(lines: &[Line]) -> Result<(), Error> {
    let mut sizes = HashMap::<String, usize>::new();
    for rack in lines.iter().filter_map(|it| it.rack) {
        *sizes.entry(rack.to_lowercase()).or_default() += 1;
    }
    let is_word = |host: &str| !host.contains(|it: char| it.is_ascii_digit() || ".:".contains(it));
    let are_words_rare = 2 * lines.iter().filter(|it| is_word(&it.host)).count() < lines.len();
    for Line { number, host, rack, .. } in lines {
        let rack = rack.unwrap_or_default().to_lowercase();
        let is_heading = HEADINGS.contains(&&**host) || (are_words_rare && is_word(host));
        let fault = if rack != *host && sizes.contains_key(host) {
            format!("begins with {host}, which is a rack on another line: write HOST and then RACK")
        } else if rack != *host && is_full_host(&rack) && sizes[&rack] == 1 {
            format!("has the rack {rack}, which looks like a host: write HOST and then RACK")
        } else if is_heading && !is_loopback(host) {
            format!(
                "begins with {host:?}, which looks like a heading: put a # before it, or give the host's full name"
            )
        } else {
            continue;
        };
        return Err(Error::Request(format!("line {number} {fault}")));
    }
    Ok(())
}

/// An address, or a name that ends in a domain.
fn is_full_host(word: &str) -> bool {
    let is_domain =
        |(_, last): (&str, &str)| last.len() > 1 && last.chars().all(char::is_alphabetic);
    word.parse::<IpAddr>().is_ok() || word.rsplit_once('.').is_some_and(is_domain)
}
