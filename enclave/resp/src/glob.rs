//! Redis's patterns, over bytes: `*`, `?`, `[a-z]`, `[^a]` and backslashes.
//!
//! The crates that match globs are for paths or text, and give `{` and `}` a meaning. Here those make a hash tag.

pub struct Glob(Vec<Token>);

#[derive(PartialEq, Eq)]
enum Token {
    Literal(u8),
    /// One byte of a set, which has a bit for each.
    OneOf([u64; 4]),
    Star,
}

impl Glob {
    /// As in Redis, any bytes are a pattern.
    pub fn new(mut pattern: &[u8]) -> Glob {
        let mut tokens = Vec::new();
        loop {
            let token;
            (token, pattern) = match pattern {
                [] => return Glob(tokens),
                [b'*', rest @ ..] => (Token::Star, rest),
                [b'?', rest @ ..] => (Token::OneOf([u64::MAX; 4]), rest),
                [b'[', b'^', rest @ ..] => set(rest, u64::MAX),
                [b'[', rest @ ..] => set(rest, 0),
                [b'\\', byte, rest @ ..] | [byte, rest @ ..] => (Token::Literal(*byte), rest),
            };
            if token != Token::Star || tokens.last() != Some(&Token::Star) {
                tokens.push(token);
            }
        }
    }

    /// What every match begins with.
    pub fn prefix(&self) -> Vec<u8> {
        let literal =
            |token: &Token| if let Token::Literal(byte) = token { Some(*byte) } else { None };
        self.0.iter().map_while(literal).collect()
    }

    /// Whether it matches everything that has its prefix.
    pub fn is_a_prefix(&self) -> bool {
        self.0[self.prefix().len()..] == [Token::Star]
    }

    /// Only the latest star is ever made to take more, so the steps are at most the square of the text's length.
    pub fn matches(&self, mut text: &[u8]) -> bool {
        let (mut tokens, mut star) = (&self.0[..], None);
        loop {
            (tokens, text) = match (tokens, text) {
                ([], []) | ([Token::Star], _) => return true,
                ([Token::Star, tokens @ ..], text) => *star.insert((tokens, text)),
                ([token, tokens @ ..], [byte, text @ ..]) if token.takes(*byte) => (tokens, text),
                _ => match star {
                    Some((tokens, [_, text @ ..])) => *star.insert((tokens, text)),
                    _ => return false,
                },
            };
        }
    }
}

impl Token {
    fn takes(&self, byte: u8) -> bool {
        match self {
            Token::Literal(literal) => *literal == byte,
            Token::OneOf(set) => set[usize::from(byte / 64)] >> (byte % 64) & 1 == 1,
            Token::Star => true,
        }
    }
}

/// Reads a set from just after its `[`, and gives the rest of the pattern too.
fn set(mut pattern: &[u8], inversion: u64) -> (Token, &[u8]) {
    let mut bits = [0; 4];
    loop {
        let (one, other);
        (one, other, pattern) = match pattern {
            [b']', rest @ ..] | rest @ [] => {
                return (Token::OneOf(bits.map(|word| word ^ inversion)), rest);
            }
            [b'\\', byte, rest @ ..] => (*byte, *byte, rest),
            [one, b'-', other, rest @ ..] => (*one, *other, rest),
            [byte, rest @ ..] => (*byte, *byte, rest),
        };
        for byte in one.min(other)..=one.max(other) {
            bits[usize::from(byte / 64)] |= 1 << (byte % 64);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn patterns_mean_what_they_do_in_redis() {
        for (pattern, matching, others) in [
            ("h?llo", "hello hallo", "hllo heello"),
            ("h*l*o", "hlo heeeelllo hlolo", "ho hlol"),
            ("**a", "a aa ba", "ab"),
            ("h[ae]llo", "hello hallo", "hillo haello"),
            ("h[^e]llo", "hallo", "hello hllo"),
            ("[c-a]", "a b c", "d -"),
            (r"[\]]\*\", r"]*\", r"]a\"),
            ("m:{a,b}:*", "m:{a,b}: m:{a,b}:x/y", "m:a:x"),
            ("a[bc", "ab", "a[bc"),
        ] {
            let matches = |text: &str| Glob::new(pattern.as_bytes()).matches(text.as_bytes());
            assert!(
                matching.split(' ').all(matches) && !others.split(' ').any(matches),
                "{pattern}"
            );
        }
    }

    #[test]
    fn many_stars_take_no_long_search() {
        assert!(!Glob::new(format!("{}b", "*a".repeat(200)).as_bytes()).matches(&[b'a'; 512]));
    }
}
