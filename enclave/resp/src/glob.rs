//! Redis's patterns, over bytes: `*`, `?`, `[a-z]`, `[^a]` and backslashes.
//!
//! The crates that match globs are for paths or text, and give `{` and `}` a meaning. Here those make a hash tag.

use pawl_core::MAX_KEY_BYTES;

/// A bit for each number of the pattern's bytes that may have been matched. No key has more.
type States = [u64; MAX_KEY_BYTES / 64 + 1];

pub struct Glob {
    tokens: Vec<Token>,
    /// By byte: the states that it leads into.
    steps: Vec<States>,
    /// Those in which a star takes any byte.
    stars: States,
    /// How many tokens are not stars.
    length: usize,
}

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
                [] => return Glob::of(tokens),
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

    fn of(tokens: Vec<Token>) -> Glob {
        let (mut steps, mut stars, mut length) =
            (vec![States::default(); 256], States::default(), 0);
        for token in &tokens {
            length += usize::from(*token != Token::Star);
            let (word, bit) = (length / 64, 1 << (length % 64));
            match token {
                _ if length > MAX_KEY_BYTES => break,
                Token::Star => stars[word] |= bit,
                Token::Literal(byte) => steps[usize::from(*byte)][word] |= bit,
                Token::OneOf(set) => {
                    let bytes = (0..256).filter(|byte| set[byte / 64] >> (byte % 64) & 1 == 1);
                    bytes.for_each(|byte| steps[byte][word] |= bit);
                }
            }
        }
        Glob { tokens, steps, stars, length }
    }

    /// What every match begins with.
    pub fn prefix(&self) -> Vec<u8> {
        let literal =
            |token: &Token| if let Token::Literal(byte) = token { Some(*byte) } else { None };
        self.tokens.iter().map_while(literal).collect()
    }

    /// Whether it matches everything that has its prefix.
    pub fn is_a_prefix(&self) -> bool {
        self.tokens[self.prefix().len()..] == [Token::Star]
    }

    /// `text` is no longer than a key. This is the shift-and algorithm, which tries every start at once. To try them
    /// in turn would let a pattern that nearly matches long keys hold up the thread for seconds.
    pub fn matches(&self, text: &[u8]) -> bool {
        if text.len().min(MAX_KEY_BYTES) < self.length {
            return false;
        }
        let (last, ends_in_star) = (self.length / 64, self.tokens.last() == Some(&Token::Star));
        let is_matched = |states: &States| states[last] >> (self.length % 64) == 1;
        let mut states = States::default();
        states[0] = 1;
        for &byte in text {
            if ends_in_star && is_matched(&states) {
                return true;
            }
            let (step, mut carry, mut any) = (&self.steps[usize::from(byte)], 0, 0);
            for (word, state) in states[..=last].iter_mut().enumerate() {
                let advanced = *state << 1 | std::mem::replace(&mut carry, *state >> 63);
                *state = (advanced & step[word]) | (*state & self.stars[word]);
                any |= *state;
            }
            if any == 0 {
                return false;
            }
        }
        is_matched(&states)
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
    fn a_pattern_may_be_as_long_as_a_key() {
        let key = [b'a'; MAX_KEY_BYTES];
        for length in [63, 64, 65, MAX_KEY_BYTES, MAX_KEY_BYTES + 1, 100 * MAX_KEY_BYTES] {
            let pattern = Glob::new(format!("*{}", "?".repeat(length)).as_bytes());
            assert_eq!(pattern.matches(&key), length <= MAX_KEY_BYTES);
            assert!(!pattern.matches(&key[..length.min(MAX_KEY_BYTES) - 1]));
        }
    }

    #[test]
    fn a_near_match_takes_little_longer_than_a_plain_miss() {
        let least_time = |byte: &str| {
            let pattern = Glob::new(format!("*{}b", byte.repeat(256)).as_bytes());
            let time = |_| {
                let began = std::time::Instant::now();
                assert!(!pattern.matches(std::hint::black_box(&[b'a'; 512])));
                began.elapsed()
            };
            (0..1000).map(time).min().unwrap()
        };
        assert!(least_time("a") < 10 * least_time("c"));
    }

    #[test]
    fn many_stars_take_no_long_search() {
        assert!(!Glob::new(format!("{}b", "*a".repeat(200)).as_bytes()).matches(&[b'a'; 512]));
    }
}
