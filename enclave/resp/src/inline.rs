//! Splits a typed command into words, with the quoting that `redis-cli` users expect.

/// `None` if a quote is left open.
pub fn split(line: &[u8]) -> Option<Vec<Vec<u8>>> {
    let mut words = Vec::new();
    let mut rest = line.trim_ascii();
    while let [first, after_first @ ..] = rest {
        let (word, after) = if matches!(first, b'"' | b'\'') {
            unquote(*first, after_first)?
        } else {
            let end = rest.iter().position(u8::is_ascii_whitespace).unwrap_or(rest.len());
            (rest[..end].to_vec(), &rest[end..])
        };
        words.push(word);
        rest = after.trim_ascii_start();
    }
    Some(words)
}

/// The text up to the closing `quote`, and what follows it. Only double quotes have escapes.
fn unquote(quote: u8, mut rest: &[u8]) -> Option<(Vec<u8>, &[u8])> {
    let mut word = Vec::new();
    loop {
        let (byte, after) = match rest {
            [] => return None,
            [end, after @ ..] if *end == quote => {
                return after.first().is_none_or(u8::is_ascii_whitespace).then_some((word, after));
            }
            [b'\\', escaped, after @ ..] if *escaped == quote => (quote, after),
            [b'\\', escaped, after @ ..] if quote == b'"' => unescape(*escaped, after),
            [byte, after @ ..] => (*byte, after),
        };
        word.push(byte);
        rest = after;
    }
}

fn unescape(escaped: u8, rest: &[u8]) -> (u8, &[u8]) {
    let digit = |index: usize| char::from(*rest.get(index)?).to_digit(16);
    match (escaped, digit(0), digit(1)) {
        (b'x', Some(high), Some(low)) => ((high * 16 + low) as u8, &rest[2..]),
        (b'n', ..) => (b'\n', rest),
        (b'r', ..) => (b'\r', rest),
        (b't', ..) => (b'\t', rest),
        _ => (escaped, rest),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quotes_and_escapes() {
        let words = split(br#" SET  "a b\x00\n\"" 'it\'s\n' "" "#).unwrap();
        assert_eq!(words, [&b"SET"[..], b"a b\0\n\"", b"it's\\n", b""]);
        assert_eq!(split(b"GET \"open"), None);
        assert_eq!(split(b"GET \"a\"b"), None);
    }
}
