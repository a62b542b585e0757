//! A hash as a JSON object.

use std::fmt;

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use pawl_core::{FIELD_OVERHEAD_BYTES, Fields, MAX_HASH_BYTES};
use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::Value as Json;

/// Unlike a map, it keeps its members' order, and shows a name that is given twice.
#[derive(Default, PartialEq)]
pub struct Object(Vec<(String, Json)>);

/// `None` unless a person could read it.
pub fn as_text(bytes: &[u8]) -> Option<&str> {
    let is_binary = |byte: &u8| byte.is_ascii_control() && !byte.is_ascii_whitespace();
    str::from_utf8(bytes).ok().filter(|_| !bytes.iter().any(is_binary))
}

/// As text if every name and value is text, and otherwise with all of them in Base64.
pub fn encode(fields: &Fields) -> (Option<Object>, Option<Object>) {
    let with = |spell: fn(&[u8]) -> Option<String>| {
        let members = fields.iter().map(|(name, value)| Some((spell(name)?, spell(value)?.into())));
        members.collect::<Option<_>>().map(Object)
    };
    match with(|bytes| as_text(bytes).map(String::from)) {
        None => (None, with(|bytes| Some(BASE64_STANDARD.encode(bytes)))),
        text => (text, None),
    }
}

pub fn decode(text: Option<Object>, base64: Option<Object>) -> Result<Option<Fields>> {
    let is_base64 = base64.is_some();
    ensure!(text.is_none() || !is_base64, "it has both fields and fields_base64");
    let Some(Object(members)) = text.or(base64) else { return Ok(None) };
    let bytes = |text: &str| match is_base64 {
        true => {
            BASE64_STANDARD.decode(text).context("fields_base64 is not standard, padded Base64")
        }
        false => Ok(Vec::from(text)),
    };
    let mut pairs = Vec::new();
    for (name, value) in &members {
        let value = value
            .as_str()
            .with_context(|| format!("the field {name:?} must be a string, in double quotes"))?;
        pairs.push((bytes(name)?, bytes(value)?));
    }
    let fields = Fields::new(pairs.iter().map(|(name, value)| (&name[..], &value[..])));
    let fields = fields.with_context(|| {
        format!(
            "the hash is over the limit of {MAX_HASH_BYTES} bytes, which counts the names, the values \
             and {FIELD_OVERHEAD_BYTES} bytes for each field"
        )
    })?;
    ensure!(!fields.is_empty(), r#"a hash needs a field. To delete one, use "deleted": true"#);
    ensure!(fields.len() == pairs.len(), "it gives a field twice");
    Ok(Some(fields))
}

impl Serialize for Object {
    fn serialize<S: Serializer>(&self, json: S) -> Result<S::Ok, S::Error> {
        json.collect_map(self.0.iter().map(|(name, value)| (name, value)))
    }
}

impl<'de> Deserialize<'de> for Object {
    fn deserialize<D: Deserializer<'de>>(json: D) -> Result<Object, D::Error> {
        json.deserialize_map(Object::default())
    }
}

impl<'de> Visitor<'de> for Object {
    type Value = Object;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(r#"fields like {"name": "value"}"#)
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut members: A) -> Result<Object, A::Error> {
        while let Some(member) = members.next_entry()? {
            self.0.push(member);
        }
        Ok(self)
    }
}
