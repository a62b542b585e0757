//! A register as a line of JSON, and as the operations that read and write it.

use std::collections::BTreeMap;

use anyhow::{Context, Result, anyhow, bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use pawl_client::Client;
use pawl_core::{
    Command, Contents, MAX_KEY_BYTES, MAX_VALUE_BYTES, MAX_VERSION, Operation, Outcome, Record,
    ShardId, Value, Write,
};
use serde::de::IgnoredAny;
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::Value as Json;
use serde_json::error::Category;

use super::fields::{self, Object, as_text};
use super::tally::{End, FORMAT, Start};
use super::target::locate;

#[derive(Debug, PartialEq, Eq)]
pub struct Register {
    pub key: Vec<u8>,
    /// 0 if it has none.
    pub version: u64,
    pub value: Option<Value>,
}

/// It has no register if it is blank, or is the whole of an empty export.
#[derive(Debug, Default, PartialEq)]
pub struct Line {
    pub register: Option<Register>,
    /// Who wrote it and when, for `pawl get --json`. An import ignores both.
    pub user: Option<String>,
    pub time: Option<u64>,
    pub start: Option<Start>,
    pub end: Option<End>,
}

/// A delete is spelt out and unknown names are refused, so that no slip of the pen deletes a
/// register or drops its version. The members take any JSON, so that a message can name the one that is wrong.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Members {
    #[serde(skip_serializing_if = "Option::is_none")]
    key: Option<Json>,
    #[serde(skip_serializing_if = "Option::is_none")]
    key_base64: Option<Json>,
    #[serde(skip_serializing_if = "Option::is_none", default, deserialize_with = "even_null")]
    version: Option<Json>,
    #[serde(skip_serializing_if = "Option::is_none")]
    value: Option<Json>,
    #[serde(skip_serializing_if = "Option::is_none")]
    value_base64: Option<Json>,
    #[serde(skip_serializing_if = "Option::is_none")]
    fields: Option<Object>,
    #[serde(skip_serializing_if = "Option::is_none")]
    fields_base64: Option<Object>,
    #[serde(skip_serializing_if = "Option::is_none")]
    deleted: Option<Json>,
    #[serde(skip_serializing_if = "Option::is_none")]
    user: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    time: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    export: Option<Start>,
    #[serde(skip_serializing_if = "Option::is_none")]
    end: Option<End>,
    #[serde(flatten, skip_serializing)]
    unknown: BTreeMap<String, IgnoredAny>,
}

const EXAMPLE: &str = r#"{"key": "k", "version": 7, "value": "v"}"#;

impl Line {
    pub fn parse(bytes: &[u8]) -> Result<Line> {
        let text = str::from_utf8(bytes).ok();
        let text = text.context("it is not UTF-8: decompress the file, or save it as UTF-8")?;
        let text = text.trim_start_matches('\u{feff}').trim_ascii_end();
        let mut members: Members = match text.trim_ascii_start().bytes().next() {
            None => return Ok(Line::default()),
            Some(b'{') => serde_json::from_str(text).map_err(explain)?,
            Some(b'[') => bail!(
                "it begins a JSON array, but each register needs a line of its own, as from `jq -c '.[]'`"
            ),
            Some(_) => bail!("it must be a JSON object, like {EXAMPLE}"),
        };
        let (start, end) = (members.export.take(), members.end.take());
        if let Some(Start { format }) = start {
            ensure!(
                format <= FORMAT,
                "this export has format {format}, and this release reads up to {FORMAT}: use a later one"
            );
        }
        let is_only_marks = (start.is_some() || end.is_some()) && members == Members::default();
        let register = (!is_only_marks).then(|| members.into_register()).transpose()?;
        Ok(Line { register, start, end, ..Line::default() })
    }

    pub fn to_json(&self) -> String {
        let mut members = Members { export: self.start, end: self.end, ..Members::default() };
        (members.user, members.time) = (self.user.clone(), self.time);
        if let Some(Register { key, version, value }) = &self.register {
            (members.key, members.key_base64) = encode(key);
            match value {
                Some(Value::String(bytes)) => (members.value, members.value_base64) = encode(bytes),
                Some(Value::Hash(hash)) => {
                    (members.fields, members.fields_base64) = fields::encode(hash)
                }
                None => members.deleted = Some(true.into()),
            }
            members.version = (*version > 0).then(|| (*version).into());
        }
        serde_json::to_string(&members).expect("strings and numbers serialise") + "\n"
    }
}

impl Members {
    fn into_register(self) -> Result<Register> {
        if let Some(name) = self.unknown.keys().next() {
            bail!(
                "{name:?} is none of key, version, value, fields, deleted, key_base64, value_base64 and fields_base64"
            );
        }
        let key = decode("key", self.key, self.key_base64, MAX_KEY_BYTES)?;
        let key = key.context(r#"it has no "key""#)?;
        let value = decode("value", self.value, self.value_base64, MAX_VALUE_BYTES)?;
        let hash = fields::decode(self.fields, self.fields_base64)?;
        ensure!(value.is_none() || hash.is_none(), "it has both a value and fields");
        let value = value.map(|bytes| Value::String(bytes.into())).or(hash.map(Value::Hash));
        let is_deleted = self.deleted.map_or(Some(false), |it| it.as_bool());
        ensure!(
            value.is_some()
                != is_deleted.context(r#""deleted" must be true or false, with no quotes"#)?,
            r#"it needs either a "value", or "fields", or "deleted": true"#
        );
        Ok(Register { key, version: self.version.map_or(Ok(0), parse_version)?, value })
    }
}

impl Register {
    /// What a read of `key` that succeeded has found.
    pub fn from_read(key: &[u8], outcome: Outcome) -> Register {
        let Outcome::Read(record) = outcome else { unreachable!("a read ends as one or fails") };
        Register::of(key, record.as_ref())
    }

    pub fn of(key: &[u8], record: Option<&Record>) -> Register {
        let Contents { version, value } = Contents::of(record);
        Register { key: key.into(), version, value }
    }

    pub fn has_the_value_of(&self, other: &Register) -> bool {
        match (&self.value, &other.value) {
            (Some(Value::Hash(own)), Some(Value::Hash(other))) => own.is_same_as(other),
            (own, other) => own == other,
        }
    }

    pub fn into_write(self, client: &Client) -> Result<(ShardId, Operation)> {
        let (shard, key) = locate(client, &self.key)?;
        Ok((shard, Write::of(&key, self.version, Command::Put(self.value)).into()))
    }
}

fn even_null<'de, D: Deserializer<'de>>(json: D) -> Result<Option<Json>, D::Error> {
    Json::deserialize(json).map(Some)
}

fn explain(error: serde_json::Error) -> anyhow::Error {
    let detail = error.to_string().replace("line 1 column", "column");
    match error.classify() {
        Category::Eof => anyhow!(
            "it ends inside its object: either the file is cut short, or the object needs to be put \
             on one line, as by `jq -c .`"
        ),
        _ if detail.starts_with("trailing characters") => anyhow!(
            "it goes on after its object, at column {}: end each object with a line feed, and no comma",
            error.column()
        ),
        _ => anyhow!("it must be one JSON object, like {EXAMPLE} ({detail})"),
    }
}

/// Digits in quotes will do, since that is how JavaScript keeps a large number whole.
fn parse_version(json: Json) -> Result<u64> {
    let version = json.as_u64().or_else(|| json.as_str()?.parse().ok());
    version.filter(|it| (1..=MAX_VERSION).contains(it)).with_context(|| {
        format!(
            r#""version" is {:.40}, but must be a whole number from 1 to {MAX_VERSION}, in plain digits. For a register with no version, leave it out"#,
            json.to_string()
        )
    })
}

/// As text if a person could read it, and otherwise as Base64.
fn encode(bytes: &[u8]) -> (Option<Json>, Option<Json>) {
    match as_text(bytes) {
        Some(text) => (Some(text.into()), None),
        None => (None, Some(BASE64_STANDARD.encode(bytes).into())),
    }
}

fn decode(
    name: &str,
    text: Option<Json>,
    base64: Option<Json>,
    limit: usize,
) -> Result<Option<Vec<u8>>> {
    let bytes = match (text, base64) {
        (None, None) => return Ok(None),
        (Some(Json::String(text)), None) => text.into_bytes(),
        (None, Some(Json::String(base64))) => BASE64_STANDARD
            .decode(base64)
            .with_context(|| format!("{name}_base64 is not standard, padded Base64"))?,
        (Some(_), Some(_)) => bail!("it has both {name} and {name}_base64"),
        _ => bail!("the {name} must be a string, in double quotes"),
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
            let strings = samples.map(|value| Some(Value::String(value.into())));
            let hash = |bytes| {
                pawl_core::Fields::new([(&b"z"[..], bytes), (bytes, b"v")]).map(Value::Hash)
            };
            for value in strings.into_iter().chain(samples.map(hash)).chain([None]) {
                let register = Some(Register { key: key.into(), version, value });
                let line = Line { register, ..Line::default() };
                assert_eq!(line.to_json().lines().count(), 1);
                assert_eq!(Line::parse(line.to_json().as_bytes()).unwrap(), line);
            }
        }
    }

    #[test]
    fn a_line_as_other_programs_write_it_is_the_clean_line() {
        let parse = |text: &str| Line::parse(text.as_bytes()).unwrap();
        for line in [
            r#"{"key": "k", "version": "7", "value": "v"}"#,
            r#" {"value": "v", "value_base64": null, "deleted": false, "version": 7, "key": "\u006b"}"#,
            r#"{"key": "k", "version": 7, "value": "v", "user": "app", "time": 1800000000000}"#,
            &format!("\u{feff}{EXAMPLE}\r\n"),
        ] {
            assert_eq!(parse(line), parse(EXAMPLE));
        }
    }

    #[test]
    fn a_doubtful_line_is_refused_with_its_cause() {
        let with = |member: &str| format!(r#"{{"key": "k", "value": "v", {member}}}"#);
        for (line, cause) in [
            (r#"{"key": "k"}"#, "needs either"),
            (r#"{"key": "k", "value": null}"#, "needs either"),
            (r#"{"key": "k", "value": 5}"#, "the value must be a string"),
            (r#"{"key": "k", "value_base64": "-"}"#, "padded Base64"),
            (r#"{"key": 3, "value": "v"}"#, "the key must be a string"),
            (r#"{"value": "v"}"#, r#"no "key""#),
            (&with(r#""fields": {"a": "b"}"#), "both a value and fields"),
            (r#"{"key": "k", "fields": {}}"#, "needs a field"),
            (r#"{"key": "k", "fields": {"a": 1}}"#, r#""a" must be a string"#),
            (r#"{"key": "k", "fields": {"a": "1", "a": "2"}}"#, "a field twice"),
            (r#"{"key": "k", "fields": ["a", "1"]}"#, "expected fields like"),
            (r#"{"key": "k", "fields_base64": {"a": "1"}}"#, "padded Base64"),
            (&format!(r#"{{"key": "k", "fields": {{"a": {:?}}}}}"#, "v".repeat(16_380)), "16384"),
            ("{}", r#"no "key""#),
            (&with(r#""deleted": true"#), "needs either"),
            (&with(r#""deleted": "false""#), "true or false"),
            (&with(r#""verison": 3"#), r#""verison" is none of"#),
            (&with(r#""version": null"#), r#""version" is null"#),
            (&with(r#""version": 0"#), r#""version" is 0"#),
            (&with(r#""version": """#), r#""version" is """#),
            (&with(r#""version": 7.0"#), "in plain digits"),
            (&with(r#""version": 9223372036854775808"#), "from 1 to"),
            (&with(r#""version": 1, "version": 2"#), "duplicate field `version`"),
            (&with(r#""key_base64": "aw==""#), "both key and key_base64"),
            (&with(r#""fields": {}, "export": {"format": 3, "more": 1}"#), "has format 3"),
            (&EXAMPLE.replace(r#""v""#, &format!("{:?}", "v".repeat(4097))), "4097 bytes"),
            (&format!("[{EXAMPLE}]"), "JSON array"),
            (&format!("{EXAMPLE},"), "no comma"),
            (&format!("{EXAMPLE}\r{EXAMPLE}"), "with a line feed"),
            ("{", "on one line"),
            ("key,version,value", "must be a JSON object"),
        ] {
            let message = format!("{:#}", Line::parse(line.as_bytes()).unwrap_err());
            assert!(message.contains(cause), "{line:.70}: {message}");
        }
        assert!(Line::parse(b"\xff\xfe{\0").unwrap_err().to_string().contains("not UTF-8"));
    }
}
