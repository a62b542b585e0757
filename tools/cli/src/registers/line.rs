//! A register as a line of JSON, and as the operations that read and write it.

use anyhow::{Context, Result, anyhow, bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use pawl_client::Client;
use pawl_core::{
    MAX_KEY_BYTES, MAX_VALUE_BYTES, MAX_VERSION, Operation, Outcome, Record, ShardId, Tag,
};
use pawl_resp::Refusal;
use serde::{Deserialize, Serialize};

use super::target::locate;

#[derive(Debug, PartialEq, Eq)]
pub struct Register {
    pub key: Vec<u8>,
    /// 0 if it has none.
    pub version: u64,
    pub value: Option<Vec<u8>>,
}

/// A delete is spelt out and unknown names are refused, so that no slip of the pen deletes a
/// register or drops its version.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Line {
    #[serde(skip_serializing_if = "Option::is_none")]
    key: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    key_base64: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    version: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    value: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    value_base64: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    deleted: Option<bool>,
}

impl Register {
    pub fn from_line(text: &[u8]) -> Result<Register> {
        let line: Line = serde_json::from_slice(text)
            .map_err(|error| anyhow!(error.to_string().replace("line 1 column", "column")))?;
        let key = decode("key", line.key, line.key_base64, MAX_KEY_BYTES)?;
        let value = decode("value", line.value, line.value_base64, MAX_VALUE_BYTES)?;
        ensure!(
            value.is_some() != line.deleted.unwrap_or(false),
            r#"it needs either a "value" or "deleted": true"#
        );
        let version = line.version.unwrap_or(0);
        ensure!(version <= MAX_VERSION, "the highest version is {MAX_VERSION}");
        Ok(Register { key: key.context(r#"it has no "key""#)?, version, value })
    }

    pub fn to_line(&self) -> String {
        let (key, key_base64) = encode(&self.key);
        let (value, value_base64) = self.value.as_deref().map(encode).unwrap_or_default();
        let version = (self.version > 0).then_some(self.version);
        let deleted = self.value.is_none().then_some(true);
        let line = Line { key, key_base64, version, value, value_base64, deleted };
        serde_json::to_string(&line).expect("strings and numbers serialise") + "\n"
    }

    /// What a read of `key` that succeeded has found.
    pub fn from_read(key: &[u8], outcome: Outcome) -> Register {
        let Outcome::Read(record) = outcome else { unreachable!("a read ends as one or fails") };
        let value = record.as_ref().and_then(Record::value).map(Vec::from);
        Register { key: key.into(), version: Tag::of(record.as_ref()).version, value }
    }

    pub fn into_write(self, client: &Client) -> Result<(ShardId, Operation)> {
        let (shard, key) = locate(client, &self.key)?;
        let size = self.value.as_ref().map_or(0, Vec::len);
        ensure!(size <= MAX_VALUE_BYTES, Refusal::ArgumentTooLarge(size));
        Ok((shard, Operation::write(&key, self.version, self.value.as_deref())))
    }
}

/// As text if a person could read it, and otherwise as Base64.
fn encode(bytes: &[u8]) -> (Option<String>, Option<String>) {
    let is_binary = |byte: &u8| byte.is_ascii_control() && !byte.is_ascii_whitespace();
    match str::from_utf8(bytes) {
        Ok(text) if !bytes.iter().any(is_binary) => (Some(text.into()), None),
        _ => (None, Some(BASE64_STANDARD.encode(bytes))),
    }
}

fn decode(
    name: &str,
    text: Option<String>,
    base64: Option<String>,
    limit: usize,
) -> Result<Option<Vec<u8>>> {
    let bytes = match (text, base64) {
        (None, None) => return Ok(None),
        (Some(text), None) => text.into_bytes(),
        (None, Some(base64)) => {
            BASE64_STANDARD.decode(base64).with_context(|| format!("bad {name}_base64"))?
        }
        (Some(_), Some(_)) => bail!("it has both {name} and {name}_base64"),
    };
    ensure!(bytes.len() <= limit, "the {name} is {} bytes, and the limit is {limit}", bytes.len());
    Ok(Some(bytes))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_register_survives_its_line() {
        let samples = [&b""[..], b"two\nlines", b"\0", b"\xff\xfe", "\u{e9}\"".as_bytes()];
        for (key, version) in samples.into_iter().zip([0, 1, 7, 0, MAX_VERSION]) {
            for value in samples.map(|value| Some(value.to_vec())).into_iter().chain([None]) {
                let register = Register { key: key.into(), version, value };
                let line = register.to_line();
                assert_eq!(line.lines().count(), 1);
                assert_eq!(Register::from_line(line.as_bytes()).unwrap(), register);
            }
        }
    }

    #[test]
    fn a_doubtful_line_is_refused() {
        for line in [
            r#"{"key": "k"}"#,
            r#"{"key": "k", "value": null}"#,
            r#"{"key": "k", "value": "v", "deleted": true}"#,
            r#"{"key": "k", "value": "v", "verison": 3}"#,
            r#"{"key": "k", "value": "v", "version": 9223372036854775808}"#,
            r#"{"key": "k", "key_base64": "aw==", "value": "v"}"#,
            r#"{"value": "v"}"#,
            &format!(r#"{{"key": "k", "value": "{}"}}"#, "v".repeat(4097)),
        ] {
            assert!(Register::from_line(line.as_bytes()).is_err(), "{line:.70}");
        }
    }
}
