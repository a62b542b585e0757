//! The arguments with which `pawl set` and `pawl reset` say what a register is to hold.

use std::ffi::OsString;

use anyhow::{Result, ensure};
use pawl_core::{Fields, MAX_VALUE_BYTES, Value};
use pawl_resp::Refusal;

#[derive(clap::Args)]
pub struct NewValue {
    /// Up to 4,096 bytes
    #[arg(required_unless_present_any = ["delete", "field"])]
    value: Option<OsString>,
    /// A field of a hash, in place of the value. Give it once for each field
    #[arg(long, num_args = 2, value_names = ["NAME", "VALUE"], allow_negative_numbers = true, conflicts_with = "value")]
    field: Vec<OsString>,
    /// Leave the register with no value
    #[arg(long, conflicts_with_all = ["value", "field"])]
    delete: bool,
}

impl NewValue {
    /// `None` for a delete.
    pub fn parse(&self) -> Result<Option<Value>> {
        if let Some(value) = &self.value {
            ensure!(value.len() <= MAX_VALUE_BYTES, Refusal::ArgumentTooLarge(value.len()));
            return Ok(Some(Value::String(value.as_encoded_bytes().into())));
        }
        let pairs = self.field.as_chunks().0.iter();
        let pairs = pairs.map(|[name, value]| (name.as_encoded_bytes(), value.as_encoded_bytes()));
        let fields = Fields::new(pairs).ok_or(Refusal::HashTooLarge)?;
        Ok((!self.delete).then_some(Value::Hash(fields)))
    }
}
